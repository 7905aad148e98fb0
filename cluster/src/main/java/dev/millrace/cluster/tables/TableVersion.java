package dev.millrace.cluster.tables;

import dev.millrace.engine.table.Table;

/** A table as the records accepted at one instant see it. */
public record TableVersion(Table table, long time) {}
