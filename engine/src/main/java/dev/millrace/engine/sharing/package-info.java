/**
 * What the graph and the shards must agree on: which queries share a fold, and how a partial is laid out.
 *
 * <p>A <em>fold</em> is a filter and a {@link dev.millrace.engine.sharing.FoldShape}. Queries that differ only in their
 * window, HAVING or outputs share one.
 */
package dev.millrace.engine.sharing;
