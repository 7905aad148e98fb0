/**
 * Keyed tables with their recent history, and the joins to them.
 *
 * <p>A {@link dev.millrace.engine.table.Table} only ever appends rows, so its state at an instant is a count of rows, and
 * every folding thread reads the one copy with no lock. {@link dev.millrace.engine.table.Joins} looks each record's key
 * up once, and gives the record the table's columns as if they were its own.
 */
package dev.millrace.engine.table;
