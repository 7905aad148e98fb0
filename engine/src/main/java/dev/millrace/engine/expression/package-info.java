/**
 * Evaluates a plan's expressions over column batches, one operator at a time for all selected rows.
 *
 * <p>{@link dev.millrace.engine.expression.Evaluator} walks the expression and deals with NULL. The other classes are
 * its loops, which see only rows whose operands all have values. Nothing is kept for a query.
 */
package dev.millrace.engine.expression;
