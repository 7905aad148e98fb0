package dev.millrace.bench.mix;

import java.util.function.Function;

/** A way for a filter to pick sites. */
record Address(String label, boolean joins, Function<Place, Cond> pick) {
    Address(String label, Function<Place, Cond> pick) {
        this(label, false, pick);
    }
}
