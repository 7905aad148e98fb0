package dev.millrace.bench.reference;

/** From one instant until before the other, the clock that the stream's watermark trails stood still. */
public record Hold(long from, long until) {}
