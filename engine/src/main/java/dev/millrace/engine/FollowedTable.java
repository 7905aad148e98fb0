package dev.millrace.engine;

import dev.millrace.engine.table.Table;
import java.util.List;

/**
 * A table's newest value, for the alarms whose keys depend on it.
 *
 * @param name the key of its name
 */
public record FollowedTable(String name, Table table, List<Long> alarmIds) {}
