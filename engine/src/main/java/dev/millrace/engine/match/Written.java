package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;

/** What it takes to plan a filter again, which is kept only for those that may be. The filter is normalised. */
record Written(Term term, Expr filter, PredicateIndex.Shortcut allowed) {}
