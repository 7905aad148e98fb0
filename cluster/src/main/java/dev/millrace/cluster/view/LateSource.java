package dev.millrace.cluster.view;

import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A {@link Twin} whose rows a query's subscribers are told of: its own, or that of a query under it. */
public final class LateSource {
    private record Layer(QueryInfo query, List<QueryInfo> inputs) {}

    private final QueryInfo twin;

    /** The query and all that are under it, each after its inputs. */
    private final List<Layer> layers;

    private LateSource(QueryInfo twin, List<Layer> layers) {
        this.twin = twin;
        this.layers = layers;
    }

    /** For one registration, in order of id. It must be asked again when the catalog changes. */
    public static List<LateSource> of(QueryInfo life, ClusterView view) {
        Map<Long, Layer> byId = new LinkedHashMap<>();
        gather(life, view, byId);
        List<Layer> layers = List.copyOf(byId.values());
        return layers.stream()
                .map(Layer::query)
                .filter(QueryInfo::hasTwin)
                .sorted(Comparator.comparingLong(QueryInfo::id))
                .map(query -> new LateSource(query.twinFor(life), layers))
                .toList();
    }

    /** It gives only the windows that concern the query above it. */
    public QueryInfo twin() {
        return twin;
    }

    /** Widens the row of the twin's window with this end to the stamps that it would have had in the rows that the query reads. */
    public LateRows widen(LateRows rows, long windowEnd) {
        Map<Long, LateRows> inResults = new HashMap<>();
        LateRows read = rows;
        Layer top = layers.get(layers.size() - 1);
        for (Layer layer : layers) {
            read = layer.query.id() == Twin.queryOf(twin.id())
                    ? rows
                    : layer.inputs.stream()
                            .map(input -> inResults.get(input.id()))
                            .filter(Objects::nonNull)
                            .reduce((one, other) -> spanning(one, other.from(), other.to()))
                            .orElse(null);
            if (read != null && layer.query.id() != top.query.id()) {
                inResults.put(layer.query.id(), inResultsOf(layer.query, read, windowEnd));
            }
        }
        return Objects.requireNonNull(read);
    }

    /** A result is stamped with the last instant of its window. A sequence gives a record in its own step, or with its session. */
    private static LateRows inResultsOf(QueryInfo query, LateRows read, long acceptedBy) {
        LateRows rows = query.measured() == null ? spanning(read, acceptedBy - Twin.WINDOW_MS, acceptedBy) : read;
        QueryPlan plan = query.registration().wholePlan();
        if (plan instanceof QueryPlan.Sequence sequence) {
            return sequence.addition() instanceof QueryPlan.Sequence.Sessions sessions
                    ? spanning(rows, rows.from(), rows.to() + sessions.gapMs())
                    : rows;
        }
        return spanning(rows, rows.from(), WindowGrid.of(plan).lastEndHolding(rows.to() - 1));
    }

    private static LateRows spanning(LateRows rows, long from, long to) {
        return rows.plus(new LateRows(0, from, to));
    }

    private static void gather(QueryInfo query, ClusterView view, Map<Long, Layer> byId) {
        if (!byId.containsKey(query.id())) {
            List<QueryInfo> inputs = view.derived().inputsOf(query, view.catalog());
            inputs.forEach(input -> gather(input, view, byId));
            byId.put(query.id(), new Layer(query, inputs));
        }
    }
}
