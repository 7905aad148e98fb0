package dev.millrace.records;

/**
 * The stamps that a stream with a watermark would take as on time, at one instant.
 *
 * @param from the watermark
 */
public record OnTime(long from, long through) {}
