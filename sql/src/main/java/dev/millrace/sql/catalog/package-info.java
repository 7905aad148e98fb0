/**
 * Turns a SELECT on PostgreSQL's system catalogs into H2's SQL. None of the client's text passes through: names are quoted, and
 * tables, functions and types come from fixed lists. What could cost more than its length, such as LIKE, becomes a call of a
 * function that the server supplies.
 */
package dev.millrace.sql.catalog;
