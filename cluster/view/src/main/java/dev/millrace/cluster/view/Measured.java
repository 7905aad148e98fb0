package dev.millrace.cluster.view;

/**
 * How one life of a query stands in measured time.
 *
 * @param givesAfter it gives the windows that end after this, so that they follow those of the name's earlier lives
 */
public record Measured(WindowClock clock, long givesAfter) {}
