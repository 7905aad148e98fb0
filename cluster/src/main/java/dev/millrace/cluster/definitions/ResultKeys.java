package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the columns of a query's results that say whose each row is, as opposed to what was measured. */
final class ResultKeys {
    /** A query that passes rows of results on groups by this, and by all that it selects. */
    private static final Expr ROW_NUMBER = new Expr.Input(Derivation.ROW_NUMBER, ColumnType.BIGINT);

    private ResultKeys() {}

    /** Gives their places, from 0. A query that passes rows of results on has the keys of those results. */
    static List<Integer> of(RegisteredQuery query, Inventory inventory) {
        if (!(query.wholePlan() instanceof QueryPlan.Windowed windowed)) {
            return List.of();
        }
        List<Expr> groupedBy = windowed.keys();
        DerivedStream read = inventory.derived().get(query.streamId());
        Predicate<Expr> isKey =
                read != null && groupedBy.contains(ROW_NUMBER) ? inheritedFrom(read.plan(), inventory) : key -> true;
        List<Integer> keys = IntStream.range(0, groupedBy.size())
                .boxed()
                .filter(place -> isKey.test(groupedBy.get(place)))
                .map(place -> QueryPlan.Windowed.FIRST_KEY + place)
                .toList();
        return IntStream.range(0, windowed.outputs().size())
                .boxed()
                .filter(place ->
                        windowed.outputs().get(place) instanceof Expr.Input column && keys.contains(column.index()))
                .toList();
    }

    /** Tells whether a column of the derived stream is a key of the input that it comes from. */
    private static Predicate<Expr> inheritedFrom(Derivation derivation, Inventory inventory) {
        Set<Integer> keys = new HashSet<>();
        int block = Derivation.FIRST_BLOCK;
        for (Derivation.Input input : derivation.inputs()) {
            int firstColumn = block + 1;
            inventory.queries().stream()
                    .filter(query -> query.name().key().equals(input.query().key()))
                    .flatMap(query -> of(query.registration(), inventory).stream())
                    .forEach(place -> keys.add(firstColumn + place));
            if (!derivation.joins().isEmpty()) {
                block = firstColumn + input.columnCount();
            }
        }
        return key -> key instanceof Expr.Input column && keys.contains(column.index());
    }
}
