package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.Submission;

/**
 * A submission with the name that lets the sequencer apply it at most once.
 *
 * @param settledBelow its sender has stopped waiting for every lower number, so those can be ignored and forgotten
 */
public record Envelope(int incarnation, long number, long settledBelow, Submission submission) {}
