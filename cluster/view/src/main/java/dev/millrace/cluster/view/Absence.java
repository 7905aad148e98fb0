package dev.millrace.cluster.view;

/**
 * A silent member that watermarks no longer wait for.
 *
 * @param incarnation the start of it that fell silent
 * @param ended its process has ended and its producers have gone elsewhere, so no rows wait for it. If not, the wait ran out
 */
public record Absence(int memberId, int incarnation, boolean ended) {}
