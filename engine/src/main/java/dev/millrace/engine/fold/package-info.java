/**
 * The mega graph: the fold and combine steps, and the bookkeeping of queries around the match step.
 *
 * <p>Queries share <em>folds</em>, and folds of one shape share a <em>template</em>. All the matches of a template go
 * through one table, a column at a time, so the work for a row does not depend on how many queries there are.
 *
 * <p>Folds that share no shape are better served the other way round, by a {@link dev.millrace.engine.fold.Sweep} of sorted rows.
 */
package dev.millrace.engine.fold;
