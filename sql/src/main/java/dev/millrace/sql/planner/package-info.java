/** Parse trees to plans: resolves names, checks types and grouping, inserts casts, and enforces the limits. */
package dev.millrace.sql.planner;
