package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.List;

/**
 * A conjunction, in the form that the index keeps.
 *
 * @param constants for each probe, the distinct values that it may have: ordered longs or strings
 * @param range what the route's ranged expression may be, if it has one
 * @param residual the conditions that are left to evaluate
 */
record Clause(Route route, List<List<Object>> constants, Range range, List<Expr> residual) {}
