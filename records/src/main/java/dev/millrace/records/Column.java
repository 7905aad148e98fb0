package dev.millrace.records;

public record Column(Name name, ColumnType type) {}
