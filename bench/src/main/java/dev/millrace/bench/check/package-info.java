/**
 * Judges a run. While the load runs, the {@link dev.millrace.bench.check.Ledger} takes down each ack and a digest of
 * each window. Afterwards the {@link dev.millrace.bench.check.Checker} replays the acks through the reference, ten
 * seconds at a time, and compares.
 */
package dev.millrace.bench.check;
