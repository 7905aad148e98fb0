/**
 * The mega graph and its operators, as single-threaded functions of queries and records.
 *
 * <p>{@link dev.millrace.engine.MegaGraph} turns batches into partials on any node. {@link
 * dev.millrace.engine.WindowShard} turns partials into results. {@link dev.millrace.engine.Engine} makes both.
 */
package dev.millrace.engine;
