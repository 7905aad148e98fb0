package dev.millrace.engine.match;

import org.jspecify.annotations.Nullable;

/** One clause of one fold, as it stands in a {@link PredicateIndex}. A fold's terms are chained. */
public final class Term {
    final int id;
    final Matcher matcher;
    final int[] buckets;
    final Residual.@Nullable Use residual;
    final @Nullable Term next;

    Term(int id, Matcher matcher, int[] buckets, Residual.@Nullable Use residual, @Nullable Term next) {
        this.id = id;
        this.matcher = matcher;
        this.buckets = buckets;
        this.residual = residual;
        this.next = next;
    }
}
