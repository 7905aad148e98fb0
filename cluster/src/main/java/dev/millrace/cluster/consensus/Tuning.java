package dev.millrace.cluster.consensus;

/**
 * What the simulation tests vary.
 *
 * @param hasGate false only to show that the tests notice a missing gate
 */
record Tuning(int commitsPerSnapshot, boolean hasGate) {
    static final Tuning PRODUCT = new Tuning(5_000, true);
}
