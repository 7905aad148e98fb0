package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;

/**
 * A condition that is TRUE wherever another one is, and that the index can make more of. It speaks only of rows in which the other meets
 * no fault, and is never evaluated.
 *
 * @param isExact whether it is TRUE nowhere else
 */
record Implied(Expr condition, boolean isExact) {}
