package dev.millrace.engine.table;

import java.util.Map;

/** The tables that a batch may be joined to, by the keys of their names. Each has every change that the batch sees. */
public record Tables(Map<String, Table> byName) {
    public static final Tables NONE = new Tables(Map.of());
}
