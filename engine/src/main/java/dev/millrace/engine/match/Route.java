package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expressions by which rows find clauses: first the equalities, then at most one range. */
record Route(List<Probe> probes, @Nullable Expr ranged) {
    boolean searchesText() {
        return probes.size() == 1 && probes.get(0).part() == Probe.Part.INSIDE;
    }

    /** If not, the route has one bucket, and each of its terms is tested on each row that gets there. */
    boolean isIndexed() {
        return ranged != null || (!probes.isEmpty() && probes.get(0).part() != Probe.Part.GATE);
    }
}
