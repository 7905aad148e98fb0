package dev.millrace.simulator.check;

/** A promise was broken. */
@SuppressWarnings("serial")
public final class Violation extends AssertionError {
    public Violation(String promise, String evidence) {
        super(promise + ": " + evidence);
    }
}
