package dev.millrace.cluster.ticks;

/** For one step, since the node started: the records that it ran as they arrived, sent on, and ran for others. */
public record StepCounts(String step, long ranHere, long routedOn, long ranForOthers) {}
