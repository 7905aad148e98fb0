package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expressions by which rows find clauses: first the equalities, then at most one range. */
record Route(List<Probe> probes, @Nullable Expr ranged) {
    boolean searchesText() {
        return probes.size() == 1 && probes.get(0).part() == Probe.Part.INSIDE;
    }

    boolean isIndexed() {
        return !probes.isEmpty() || ranged != null;
    }
}
