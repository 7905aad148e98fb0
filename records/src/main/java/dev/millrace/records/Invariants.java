package dev.millrace.records;

/** Checks that stay on in production. A node that breaks one stops, since its state can no longer be trusted. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + invariant);
        }
    }
}
