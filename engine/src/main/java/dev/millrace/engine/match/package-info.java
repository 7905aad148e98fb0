/**
 * The match step: from a block of rows to the pairs of a row and a fold whose filter it passes.
 *
 * <p>A filter is split into disjoint <em>clauses</em>. Each has equalities that are looked up, a range that is found in
 * sorted bounds, and a <em>residual</em> that is evaluated only for the pairs that get that far. Clauses that look up the
 * same expressions share a <em>route</em>, which costs one pass over the rows however many they are. A clause with
 * nothing to look up costs a pass of its own.
 */
package dev.millrace.engine.match;
