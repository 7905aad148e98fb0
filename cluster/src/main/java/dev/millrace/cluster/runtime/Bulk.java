package dev.millrace.cluster.runtime;

/**
 * Marks a message or a reply that can be large and can wait. It travels on a connection of its own, so that ticks, votes
 * and partials never queue behind it. Unmarked messages may overtake it.
 */
public interface Bulk {}
