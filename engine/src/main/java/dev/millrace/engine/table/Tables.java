package dev.millrace.engine.table;

import java.util.Map;

/**
 * The tables that a batch may be joined to, by the keys of their names. Each has every change that the batch sees.
 *
 * @param lacksRows an empty table stands in for one whose loss was accepted
 */
public record Tables(Map<String, Table> byName, boolean lacksRows) {
    public static final Tables NONE = new Tables(Map.of());

    public Tables(Map<String, Table> byName) {
        this(byName, false);
    }
}
