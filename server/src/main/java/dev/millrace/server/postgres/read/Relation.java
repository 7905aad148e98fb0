package dev.millrace.server.postgres.read;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ReadPlan.Named;
import dev.millrace.sql.plan.StoredPlan;
import dev.millrace.sql.planner.ReadPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns that a SELECT can name. A row of results is {@code window_start}, {@code window_end}, the query's own columns,
 * {@code partial} and {@code gap}. A row of what is raised, or a latest row, is the query's own columns and {@code as_of},
 * and what is raised goes on with {@link RaisedNow#HANDLING_COLUMNS}.
 * The query's own copies of the window's bounds cannot be named.
 */
public final class Relation {
    static final Expr.Input WINDOW_START = new Expr.Input(0, ColumnType.TIMESTAMP);
    static final Expr.Input WINDOW_END = new Expr.Input(1, ColumnType.TIMESTAMP);

    private Relation() {}

    public static ReadPlanner.Input of(QueryInfo query) {
        if (query.registration().keepsLatestRows()) {
            return ofRaised(query);
        }
        Builder row = new Builder(query);
        row.addBuiltIn("window_start", ColumnType.TIMESTAMP);
        row.addBuiltIn("window_end", ColumnType.TIMESTAMP);
        row.addOwn();
        row.addBuiltIn("partial", ColumnType.BOOLEAN);
        row.addBuiltIn("gap", ColumnType.BOOLEAN);
        return new ReadPlanner.Input(row.types, row.columns, row.flavours);
    }

    static ReadPlanner.Input ofRaised(QueryInfo alarm) {
        Builder row = new Builder(alarm);
        row.addOwn();
        row.addBuiltIn("as_of", ColumnType.TIMESTAMP);
        if (alarm.registration().isAlarm()) {
            RaisedNow.HANDLING_COLUMNS.forEach(name -> row.addBuiltIn(name, ColumnType.TIMESTAMP));
        }
        return new ReadPlanner.Input(row.types, row.columns, row.flavours);
    }

    private static final class Builder {
        final List<ColumnType> types = new ArrayList<>();
        final List<Named> columns = new ArrayList<>();
        final List<Flavour> flavours = new ArrayList<>();
        private final List<String> names;
        private final StoredPlan stored;
        private final QueryPlan plan;

        Builder(QueryInfo query) {
            names = query.columnNames();
            stored = query.registration().storedPlan();
            plan = stored.plan();
        }

        void addOwn() {
            List<ColumnType> own = plan.resultTypes();
            for (int index = 0; index < own.size(); index++) {
                if (!repeatsBound(index)) {
                    columns.add(new Named(names.get(index), new Expr.Input(types.size(), own.get(index))));
                    flavours.add(stored.flavourOf(index));
                }
                types.add(own.get(index));
            }
        }

        /** If the query uses the name for something else, it gets an underscore in front. */
        void addBuiltIn(String name, ColumnType type) {
            if (IntStream.range(0, names.size())
                    .anyMatch(own -> names.get(own).equalsIgnoreCase(name) && !repeatsBound(own))) {
                addBuiltIn("_" + name, type);
            } else {
                columns.add(new Named(name, new Expr.Input(types.size(), type)));
                flavours.add(Flavour.PLAIN);
                types.add(type);
            }
        }

        /** A group row begins with the bounds too. */
        private boolean repeatsBound(int own) {
            String name = names.get(own);
            return plan instanceof QueryPlan.Windowed
                    && ((name.equalsIgnoreCase("window_start")
                                    && plan.outputs().get(own).equals(WINDOW_START))
                            || (name.equalsIgnoreCase("window_end")
                                    && plan.outputs().get(own).equals(WINDOW_END)));
        }
    }
}
