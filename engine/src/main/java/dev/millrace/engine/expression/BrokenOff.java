package dev.millrace.engine.expression;

/** Work has passed the limits of its {@link Effort}. Whatever it was changing is half done, and must be given up. */
public final class BrokenOff extends RuntimeException {
    private static final long serialVersionUID = 1;

    BrokenOff() {
        super(null, null, false, false);
    }
}
