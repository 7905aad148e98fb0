/** Checked queries as plain records, with no names in them. They are compared by value, and shipped to every node. */
package dev.millrace.sql.plan;
