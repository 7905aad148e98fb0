package dev.millrace.cluster.consensus;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * What the simulation tests vary.
 *
 * @param hasGate false only to show that the tests notice a missing gate
 */
record Tuning(int commitsPerSnapshot, boolean hasGate) {
    /** Voters apply the same commits, so with equal counts all would stop for a snapshot at once. */
    static Tuning forNodeAt(String address) {
        return new Tuning(5_000 + Math.floorMod(HashCommon.mix(address.hashCode()), 1_000), true);
    }
}
