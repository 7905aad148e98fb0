package dev.millrace.cluster.view;

/** Names a batch for all time. The sequencer gives each start of each node its own incarnation. */
public record BatchId(int incarnation, long number) {}
