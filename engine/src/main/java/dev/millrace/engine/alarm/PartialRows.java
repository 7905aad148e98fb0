package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * How rows that come of incomplete windows may differ from those of whole ones, from the tenth edition on.
 *
 * @param arePresumed whole windows would have given these rows only if their sums keep their signs, as under {@code HAVING SUM(kw) > 900}
 */
public record PartialRows(Leans leans, boolean arePresumed) {
    public static final PartialRows EXACT = new PartialRows(Leans.EXACT, false);
    public static final PartialRows UNKNOWN = new PartialRows(Leans.UNKNOWN, false);

    /** The leans of a derived stream's rows, given each input's results. Where the rows are presumed, their numbers are a sample. */
    public static Leans leansOf(Derivation plan, List<PartialRows> inputs) {
        Leans leans = Leans.of(plan, inputs.stream().map(PartialRows::leans).toList());
        return inputs.stream().anyMatch(PartialRows::arePresumed) ? numbered(leans, Lean.NONE.sampled()) : leans;
    }

    /** The rows of a stream that has these leans. */
    public static PartialRows of(Leans stream) {
        boolean arePresumed = stream.at(Derivation.ROW_NUMBER).isSampled();
        return new PartialRows(arePresumed ? numbered(stream, Lean.NONE) : stream, arePresumed);
    }

    /**
     * The results of a query that reads such rows. An alarm's changes are certain, or have marks of their own.
     *
     * @param tableKeys the key columns of a table, by the key of its name. It may know of none
     */
    public PartialRows through(QueryPlan plan, Function<String, List<Integer>> tableKeys) {
        if (!(plan instanceof QueryPlan.Windowed windows)) {
            return new PartialRows(leans.through(plan), arePresumed && !(plan instanceof QueryPlan.Alarm));
        }
        AggregateLeans aggregates = new AggregateLeans(windows, leans, tableKeys);
        return new PartialRows(
                leans.throughWindows(windows, aggregates::of, true),
                arePresumed
                        || !leans.throughWindows(windows, aggregates::of, false).areReal());
    }

    private static Leans numbered(Leans stream, Lean number) {
        List<Lean> columns = new ArrayList<>(stream.columns());
        columns.set(Derivation.ROW_NUMBER, number);
        return new Leans(stream.areReal(), columns);
    }
}
