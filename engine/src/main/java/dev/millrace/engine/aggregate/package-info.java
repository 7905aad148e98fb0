/**
 * Aggregate states that merge exactly and in any order. A <em>cell</em> is the states of one group side by side in a
 * long array, so that a row touches one cache line. A new aggregate is one {@link
 * dev.millrace.engine.aggregate.AggregateState} and one {@link dev.millrace.engine.aggregate.StateKind}. The aggregates
 * that need every distinct value have no state: the fold groups by their arguments, a shard keeps those sorted, and {@link
 * dev.millrace.engine.aggregate.ValueCounts} finishes them.
 */
package dev.millrace.engine.aggregate;
