/**
 * PostgreSQL's system catalogs, for tools that browse a schema. They ask with joins and subqueries that differ with each version,
 * so H2 answers them, over tables that are worked out from the cluster's catalog as they are read. It never sees results or records.
 */
package dev.millrace.server.postgres.catalog;
