package dev.millrace.cluster.runtime;

/**
 * Marks a message that ticks depend on. It travels on a connection of its own, so that a link which is full of partials and results
 * cuts no node off. It may overtake unmarked messages.
 */
public interface Urgent {}
