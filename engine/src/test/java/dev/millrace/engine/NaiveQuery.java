package dev.millrace.engine;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One query run the obvious way: a row at a time, each window from scratch, sums as BigDecimal. It shares only the
 * expression evaluator with the engine.
 */
final class NaiveQuery {
    private record Match(long time, long stamp, List<Object> keys, List<Object> arguments) {}

    private static final Evaluator EVALUATOR = new Evaluator(new Effort());
    private static final int[] FIRST_ROW = {0};

    final RegisteredQuery registered;
    final String text;
    long endsAt = Long.MAX_VALUE;
    long stoppedAt = Long.MAX_VALUE;

    private final QueryPlan plan;
    private final WindowLimits limits;
    private final List<Match> matches = new ArrayList<>();

    NaiveQuery(RegisteredQuery registered, String text, WindowLimits limits) {
        this.registered = registered;
        this.text = text;
        this.limits = limits;
        plan = registered.plan();
    }

    static ColumnBatch rowOf(List<ColumnType> types, List<Object> values) {
        ColumnBatch batch = new ColumnBatch(types, 1);
        for (int i = 0; i < values.size(); i++) {
            if (values.get(i) instanceof Long value) {
                batch.column(i).longs[0] = value;
            } else if (values.get(i) instanceof Boolean value) {
                batch.column(i).longs[0] = value ? 1 : 0;
            } else if (values.get(i) instanceof Double value) {
                batch.column(i).doubles[0] = value;
            } else if (values.get(i) instanceof String value) {
                batch.column(i).texts[0] = value;
            } else {
                batch.column(i).setNull(0);
            }
        }
        return batch;
    }

    /** Records come in offset order. */
    void accept(long time, ColumnBatch row) {
        accept(time, time, row);
    }

    /** @param stamp the record's measured time, by which FIRST and LAST go before its offset */
    void accept(long time, long stamp, ColumnBatch row) {
        if (time < registered.startsAt() || !Objects.equals(evaluate(plan.filter(), row), true)) {
            return;
        }
        if (plan instanceof QueryPlan.Windowed windowed) {
            List<Expr> arguments =
                    windowed.aggregates().stream().map(Aggregate::argument).toList();
            matches.add(new Match(time, stamp, evaluate(windowed.keys(), row), evaluate(arguments, row)));
        } else {
            matches.add(new Match(time, stamp, List.of(), evaluate(plan.outputs(), row)));
        }
    }

    List<Window> windowsThrough(long time) {
        long slide = plan instanceof QueryPlan.Windowed windowed ? windowed.slideMs() : 1;

        Set<Long> ends = new TreeSet<>();
        for (long seen : matches.stream().map(Match::time).distinct().toList()) {
            for (long end = (seen / slide + 1) * slide; startOf(end) <= seen; end += slide) {
                ends.add(end);
            }
        }
        List<Window> windows = new ArrayList<>();
        for (long end : ends) {
            if (end > Math.min(time, endsAt)) {
                break;
            }
            List<Match> inside = matches.stream()
                    .filter(match -> startOf(end) <= match.time && match.time < end)
                    .toList();
            List<List<Object>> rows = plan instanceof QueryPlan.Windowed windowed
                    ? groupRows(windowed, end, inside)
                    : inside.stream().map(Match::arguments).toList();
            if (rows.size() > limits.rows() || holdsTooMuch(inside, startOf(end), slide)) {
                stoppedAt = end;
                break;
            } else if (!rows.isEmpty()) {
                windows.add(new Window(end, rows));
            }
        }
        return windows;
    }

    private boolean holdsTooMuch(List<Match> inside, long start, long slide) {
        Stream<List<Object>> groupSlides =
                inside.stream().map(match -> List.of(keptGroup(match), (match.time - start) / slide));
        return inside.size() > Math.min(limits.groups(), limits.groupSlides())
                && (inside.stream().map(this::keptGroup).distinct().count() > limits.groups()
                        || groupSlides.distinct().count() > limits.groupSlides());
    }

    /** What the limits count: the keys, with each value that an aggregate has to keep. */
    private List<Object> keptGroup(Match match) {
        List<Object> group = new ArrayList<>(match.keys);
        for (int i = 0; plan instanceof QueryPlan.Windowed windowed && i < match.arguments.size(); i++) {
            if (windowed.aggregates().get(i).kind().keepsValues()) {
                group.add(match.arguments.get(i));
            }
        }
        return group;
    }

    private long startOf(long end) {
        long size = plan instanceof QueryPlan.Windowed windowed ? windowed.sizeMs() : 1;
        return Timing.of(plan).isCumulative() ? (end - 1) / size * size : end - size;
    }

    private List<List<Object>> groupRows(QueryPlan.Windowed plan, long end, List<Match> inside) {
        Map<List<Object>, List<Match>> groups = new TreeMap<>(NaiveQuery::compareKeys);
        inside.forEach(match ->
                groups.computeIfAbsent(match.keys, keys -> new ArrayList<>()).add(match));
        List<ColumnType> types = new ArrayList<>(List.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMP));
        plan.keys().forEach(key -> types.add(key.type()));
        plan.aggregates().forEach(aggregate -> types.add(aggregate.type()));
        List<ColumnBatch> rows = new ArrayList<>();
        groups.forEach((keys, members) -> {
            List<Object> values = new ArrayList<>(List.of(startOf(end), end));
            values.addAll(keys);
            for (int i = 0; i < plan.aggregates().size(); i++) {
                int index = i;
                Aggregate.Ordered ordered =
                        Aggregate.Ordered.of(plan.aggregates().get(i).argument());
                List<Object> arguments = ordered != null
                        ? inOrder(members, index, ordered.isFalling())
                        : members.stream()
                                .sorted(Comparator.comparingLong(Match::stamp))
                                .map(match -> match.arguments.get(index))
                                .filter(Objects::nonNull)
                                .toList();
                values.add(NaiveAggregates.of(plan.aggregates().get(i), arguments));
            }
            ColumnBatch groupRow = rowOf(types, values);
            if (Objects.equals(evaluate(plan.having(), groupRow), true)) {
                rows.add(groupRow);
            }
        });
        Ranking ranking = Objects.requireNonNullElse(plan.ranking(), new Ranking(List.of(), Long.MAX_VALUE));
        return rows.stream()
                .sorted(orderOf(ranking))
                .limit(ranking.limit())
                .map(row -> evaluate(plan.outputs(), row))
                .toList();
    }

    /** Each of these arguments is a value and what it goes by. Ties stay in order of offset. */
    private static List<Object> inOrder(List<Match> members, int index, boolean falling) {
        Comparator<List<?>> rising = Comparator.comparing(pair -> pair.get(1), NaiveAggregates::compare);
        return members.stream()
                .<List<?>>map(match -> (List<?>) match.arguments.get(index))
                .filter(pair -> pair.stream().allMatch(Objects::nonNull))
                .sorted(falling ? rising.reversed() : rising)
                .<Object>map(pair -> pair.get(0))
                .toList();
    }

    private static Comparator<ColumnBatch> orderOf(Ranking ranking) {
        Comparator<ColumnBatch> order = Comparator.comparingInt(row -> 0);
        for (Ranking.SortKey key : ranking.keys()) {
            Comparator<Object> rising = NaiveAggregates::compare;
            Comparator<Object> values = key.descending() ? rising.reversed() : rising;
            order = order.thenComparing(
                    row -> evaluate(key.value(), row),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return order;
    }

    private static int compareKeys(List<Object> one, List<Object> other) {
        return Arrays.compare(one.toArray(), other.toArray(), Comparator.nullsFirst(NaiveAggregates::compare));
    }

    private static List<Object> evaluate(List<Expr> exprs, ColumnBatch row) {
        return exprs.stream().map(expr -> evaluate(expr, row)).toList();
    }

    private static Object evaluate(Expr expr, ColumnBatch row) {
        Aggregate.Ordered ordered = Aggregate.Ordered.of(expr);
        if (ordered != null) {
            return evaluate(List.of(ordered.value(), ordered.by()), row);
        }
        ByteWriter out = new ByteWriter(16);
        ResultValues.write(EVALUATOR.evaluate(expr, row, FIRST_ROW, 1), 0, out);
        EVALUATOR.release();
        return ResultValues.read(new ByteReader(out.view()));
    }
}
