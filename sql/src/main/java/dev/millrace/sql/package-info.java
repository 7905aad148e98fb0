/**
 * SQL text to checked statements. {@link dev.millrace.sql.SqlCompiler} is the way in: {@code syntax} parses one
 * statement at a time, {@code planner} checks its names and types, and {@code plan} holds what the engine runs.
 */
package dev.millrace.sql;
