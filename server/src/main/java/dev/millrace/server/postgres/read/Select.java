package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.postgres.wire.Values;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.ReadPlan;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.planner.ReadPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One SELECT, as of the moment that this was made. */
public final class Select {
    /** When the newest rows are wanted, this much is read first, and each further part is so many times longer. */
    private static final long FIRST_PART_MS = 4000;

    private static final int PART_GROWTH = 16;

    private final Context context;
    private final ReadPlanner planner;
    private @Nullable KeptResults kept;
    private @Nullable TableVersion table;
    private @Nullable Select inner;
    private @Nullable ReadPlan innerPlan;
    private @Nullable Long askedTime;
    private ReadPlanner.Input input = ReadPlanner.Input.NONE;

    /** Looks up what it reads, which waits for a tick. */
    public Select(ReadPlanner planner, Context context) {
        this.context = context;
        this.planner = planner;
        ReadPlanner subquery = planner.inner();
        Name name = planner.query();
        if (subquery != null) {
            inner = new Select(subquery, context);
        } else if (name != null) {
            lookUp(name);
        }
    }

    /** See {@link ReadPlanner#impliedTypes}. A subquery's columns are not known until its parameters are. */
    public Map<Integer, ColumnType> impliedTypes() {
        Map<Integer, ColumnType> types = new HashMap<>(planner.impliedTypes(input.columns()));
        types.putAll(inner == null ? Map.of() : inner.impliedTypes());
        return types;
    }

    public ReadPlan plan(List<Expr> parameters, SessionFacts facts) {
        if (inner != null) {
            innerPlan = inner.plan(parameters, facts);
            input = ReadPlanner.Input.of(innerPlan.columns());
        }
        return planner.plan(input, new ReadPlanner.Constants(parameters, facts, this::now));
    }

    /** The version of a table that its rows come from, if any. */
    public @Nullable TableVersion table() {
        return inner != null ? inner.table() : table;
    }

    /** Nothing is read until they are pulled. */
    public Rows rows(ReadPlan plan) {
        return rows(plan, Wanted.allOf(plan));
    }

    private Rows rows(ReadPlan plan, Wanted outputs) {
        return skip(rowsBeforeOffset(plan, outputs.under(plan)), plan.offset());
    }

    /** The cluster's time. */
    private long now() {
        if (kept != null) {
            return kept.time();
        } else if (table != null) {
            return table.time();
        } else if (inner != null) {
            return inner.now();
        }
        if (askedTime == null) {
            askedTime = context.interruption().await(context.node().time());
        }
        return askedTime;
    }

    /** A live query goes before a table of its name, and that before a query that was dropped. */
    private void lookUp(Name name) {
        CompletableFuture<KeptResults> results = context.node().keptResults(name);
        KeptResults found = unlessUnknown(results);
        table = planner.readsRaised() || (found != null && !found.query().isDropped())
                ? null
                : unlessUnknown(context.node().table(name.key()));
        if (table != null) {
            input = ReadPlanner.Input.of(table.table().schema().declaredColumns());
            return;
        }
        kept = context.interruption().await(results);
        if (planner.readsRaised() && !kept.query().registration().isAlarm()) {
            throw SqlState.WRONG_OBJECT_TYPE.because(kept.query().name().written() + " is not an alarm");
        }
        input = planner.readsRaised() ? Relation.ofRaised(kept.query()) : Relation.of(kept.query());
    }

    private <T> @Nullable T unlessUnknown(CompletableFuture<T> lookup) {
        try {
            return context.interruption().await(lookup);
        } catch (PgException refusal) {
            if (refusal.state() == SqlState.UNDEFINED_TABLE) {
                return null;
            }
            throw refusal;
        }
    }

    private Source sourceFor(ReadPlan plan, Wanted wanted) {
        if (inner != null) {
            return new RowsScan(inner.rows(Objects.requireNonNull(innerPlan), wanted));
        } else if (table != null) {
            return RowsScan.of(table);
        } else if (kept == null) {
            int[] rowsLeft = {1};
            return batch -> Math.max(0, rowsLeft[0]--);
        }
        if (kept.query().registration().keepsLatestRows()) {
            return RaisedScan.ofLatest(context, kept.query(), plan.where());
        }
        if (planner.readsRaised() && kept.query().isDropped()) {
            context.notices()
                    .accept(kept.query().name().written() + " was dropped at "
                            + Values.time(kept.query().endsAt()) + ", so it has nothing raised");
        }
        return planner.readsRaised()
                ? RaisedScan.ofAlarm(context, kept.query())
                : marksOf(kept, wanted).watch(new WindowScan(context, kept, rangeOf(plan.where(), kept)));
    }

    private HiddenMarks marksOf(KeptResults results, Wanted wanted) {
        return new HiddenMarks(context, results, input.columns(), wanted);
    }

    private Rows rowsBeforeOffset(ReadPlan plan, Wanted wanted) {
        if (plan.groups() != null) {
            return rank(Stream.of(new GroupScan(context, sourceFor(plan, wanted), plan.groups())), plan);
        } else if (kept == null
                || planner.readsRaised()
                || kept.query().registration().keepsLatestRows()) {
            return rank(Stream.of(sourceFor(plan, wanted)), plan);
        }
        KeptResults results = kept;
        WindowRange range = rangeOf(plan.filter(), results);
        HiddenMarks marks = marksOf(results, wanted);
        List<Ranking.SortKey> keys = plan.ranking().keys();
        boolean byWindow = !keys.isEmpty() && keys.get(0).value().equals(Relation.WINDOW_END);
        if (byWindow && keys.get(0).descending()) {
            return rank(
                    newestFirst(range).stream().map(part -> marks.watch(new WindowScan(context, results, part))), plan);
        }
        Source all = marks.watch(new WindowScan(context, kept, range));
        return byWindow && keys.size() == 1 ? limit(project(all, plan), plan) : rank(Stream.of(all), plan);
    }

    static PgException stopped(ResultLine.Stopped line) {
        return SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                "query " + line.query().name().written() + " has stopped: " + line.message());
    }

    /** A range that was asked for is read whole or refused. With none, the answer is what retention has kept. */
    private WindowRange rangeOf(Expr filter, KeptResults results) {
        WindowRange asked = WindowRange.of(filter);
        if (results.stop() != null && asked.through() > results.through()) {
            throw stopped(results.stop());
        }
        long after = asked.after() == WindowRange.ALL.after() ? results.keptAfter() : results.beginsAfter();
        if (after > results.beginsAfter()) {
            context.notices()
                    .accept("the windows that ended by " + Values.time(after)
                            + " were purged, or are past their retention");
        } else if (results.leftOut() != KeptResults.LeftOut.NONE && asked.after() < after) {
            String why = results.leftOut() == KeptResults.LeftOut.OTHER_COLUMNS
                    ? " had other columns"
                    : " were those of a dropped query of this name";
            context.notices().accept("the windows that ended by " + Values.time(after) + why + ", and are left out");
        } else if (asked.after() != WindowRange.ALL.after()) {
            refuseIfDeleted(asked.within(new WindowRange(results.nameBeginsAfter(), after)), results);
        }
        if (results.query().isDropped()) {
            context.notices()
                    .accept(results.query().name().written() + " was dropped at "
                            + Values.time(results.query().endsAt()) + ", and has no later results");
        }
        return asked.within(new WindowRange(after, results.through()));
    }

    /** No scan reads the windows of dropped queries that have expired. A cursor there is refused if they had a result after it. */
    private void refuseIfDeleted(WindowRange expired, KeptResults results) {
        if (expired.isEmpty()) {
            return;
        }
        // A cursor of 0 would stand for the present query's start.
        CompletableFuture<Subscription> tried = context.node()
                .subscribe(WindowScan.cursorsAfter(Math.max(1, expired.after()), results), (lines, sent) -> sent.run());
        var unused = tried.thenAccept(Subscription::cancel);
        context.interruption().await(tried);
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
        List<ColumnType> types =
                plan.groups() == null ? input.types() : plan.groups().plan().resultTypes();
        return new Projection(context, source, types, plan.filter(), values);
    }

    private static Rows skip(Rows all, long count) {
        return count == 0
                ? all
                : new Rows() {
                    private long left = count;

                    @Override
                    public @Nullable Object @Nullable [] next() {
                        @Nullable Object[] row = all.next();
                        for (; left > 0 && row != null; left--) {
                            row = all.next();
                        }
                        return row;
                    }

                    @Override
                    public void close() {
                        all.close();
                    }
                };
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
