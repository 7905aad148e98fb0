package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.postgres.wire.Values;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.planner.ReadPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One SELECT, as of the moment that this was made. */
public final class Select {
    /** When the newest rows are wanted, this much is read first, and each further part is so many times longer. */
    private static final long FIRST_PART_MS = 4000;

    private static final int PART_GROWTH = 16;

    private final Context context;
    private final ReadPlanner planner;
    private final @Nullable KeptResults kept;
    private final Relation relation;

    /** Looks up what it reads, which waits for a tick. */
    public Select(ReadPlanner planner, Context context) {
        this.context = context;
        this.planner = planner;
        Name query = planner.query();
        kept = query == null
                ? null
                : context.interruption().await(context.node().keptResults(query));
        if (kept == null) {
            relation = Relation.NONE;
        } else if (!planner.readsRaised()) {
            relation = Relation.ofResults(kept.query());
        } else if (kept.query().registration().isAlarm()) {
            relation = Relation.ofRaised(kept.query());
        } else {
            throw SqlState.WRONG_OBJECT_TYPE.because(kept.query().name().written() + " is not an alarm");
        }
    }

    /** See {@link ReadPlanner#impliedTypes}. */
    public Map<Integer, ColumnType> impliedTypes() {
        return planner.impliedTypes(relation.columns());
    }

    /** The facts are the session's functions of no arguments. This adds those that give the time. */
    public ReadPlan plan(List<Expr> parameters, Map<String, String> facts) {
        Expr now = new Expr.LongLiteral(kept == null ? System.currentTimeMillis() : kept.time(), ColumnType.TIMESTAMP);
        Map<String, Expr> constants = new HashMap<>(Map.of("NOW", now, "CURRENT_TIMESTAMP", now));
        facts.forEach((function, value) -> constants.put(function, new Expr.TextLiteral(value)));
        return planner.plan(relation.columns(), parameters, constants);
    }

    /** Nothing is read until they are pulled. */
    public Rows rows(ReadPlan plan) {
        if (kept == null) {
            int[] rowsLeft = {1};
            return project(batch -> Math.max(0, rowsLeft[0]--), plan);
        } else if (planner.readsRaised()) {
            return rank(Stream.of(new RaisedScan(context, kept.query())), plan);
        }
        WindowRange range = rangeOf(plan.filter(), kept);
        List<Ranking.SortKey> keys = plan.ranking().keys();
        boolean byWindow = !keys.isEmpty() && keys.get(0).value().equals(Relation.WINDOW_END);
        if (byWindow && keys.get(0).descending()) {
            return rank(newestFirst(range).stream().map(part -> new WindowScan(context, kept, part)), plan);
        }
        Source all = new WindowScan(context, kept, range);
        return byWindow && keys.size() == 1 ? limit(project(all, plan), plan) : rank(Stream.of(all), plan);
    }

    static PgException stopped(ResultLine.Stopped line) {
        return SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                "query " + line.query().name().written() + " has stopped: " + line.message());
    }

    /** A range that was asked for is read whole or refused. With none, the answer is what retention has kept. */
    private WindowRange rangeOf(Expr filter, KeptResults results) {
        WindowRange asked = WindowRange.of(filter);
        long after = asked.after() == WindowRange.ALL.after() ? results.keptAfter() : results.beginsAfter();
        if (after > results.beginsAfter()) {
            context.notices().accept("the windows that ended by " + Values.time(after) + " are past their retention");
        } else if (results.changedColumns() && asked.after() < after) {
            context.notices()
                    .accept("the windows that ended by " + Values.time(after) + " had other columns, and are left out");
        }
        if (results.query().isDropped()) {
            context.notices()
                    .accept(results.query().name().written() + " was dropped at "
                            + Values.time(results.query().endsAt()) + ", and has no later results");
        }
        return asked.within(new WindowRange(after, results.through()));
    }

    private static List<WindowRange> newestFirst(WindowRange range) {
        List<WindowRange> parts = new ArrayList<>();
        WindowRange rest = range;
        for (long spanMs = FIRST_PART_MS; !rest.isEmpty(); spanMs *= PART_GROWTH) {
            long after = Math.max(rest.after(), rest.through() - spanMs);
            parts.add(new WindowRange(after, rest.through()));
            rest = new WindowRange(rest.after(), after);
        }
        return parts;
    }

    /** There is more than one part only if there are sort keys. */
    private Rows rank(Stream<Source> parts, ReadPlan plan) {
        Iterator<Rows> projected = parts.map(part -> project(part, plan)).iterator();
        return plan.ranking().keys().isEmpty()
                ? limit(projected.next(), plan)
                : new Sort(projected, plan.ranking(), context.memory());
    }

    private Rows project(Source source, ReadPlan plan) {
        List<Expr> values = Stream.concat(
                        plan.outputs().stream().map(ReadPlan.Named::value),
                        plan.ranking().keys().stream().map(Ranking.SortKey::value))
                .toList();
        return new Projection(context, source, relation.types(), plan.filter(), values);
    }

    private static Rows limit(Rows all, ReadPlan plan) {
        return new Rows() {
            private long left = plan.ranking().limit();

            @Override
            public @Nullable Object @Nullable [] next() {
                return left-- > 0 ? all.next() : null;
            }

            @Override
            public void close() {
                all.close();
            }
        };
    }
}
