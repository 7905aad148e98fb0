package dev.millrace.cluster.tables;

/** A tick, whose changes a table has, with all earlier ones. */
record Position(long tickIndex, long time) {}
