/** Text to parse trees, by the grammar in {@code Sql.g4}, and errors that name a line and column. */
package dev.millrace.sql.syntax;
