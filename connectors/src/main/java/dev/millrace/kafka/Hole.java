package dev.millrace.kafka;

/** Offsets that gave a consumer no message, from the first of them up to the end, which is the next that may have. */
record Hole(long first, long end) {}
