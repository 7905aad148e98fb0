/**
 * Answers a SELECT from a query's results. A subscription brings the windows up to a fresh tick, and the engine's evaluator
 * filters and projects them. Rows are pulled, so only a sort holds more than a batch.
 */
package dev.millrace.server.postgres.read;
