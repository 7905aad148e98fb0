package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.plan.RowPattern.Tally;
import dev.millrace.sql.plan.TableLookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;

/**
 * Lays out the row of a {@link RowPattern}. While expressions are bound they are over a record row, with stand-ins far past its end for the
 * lags, the variable's name and the tallies. Once all are known, {@link #place} moves them to the pattern row.
 */
final class PatternRow {
    private static final int FIRST_LAG = 1 << 20;
    private static final int NAME = 2 * FIRST_LAG;
    static final Expr CLASSIFIER = new Expr.Input(NAME, ColumnType.VARCHAR);

    private record Lag(Expr value, int distance) {}

    /** What it takes of a record: the key, the time, and then the others. */
    final List<Expr> read = new ArrayList<>();

    private final List<Expr> key;
    private final Expr time;
    private final PlanBudget budget;
    private final List<Lag> lags = new ArrayList<>();
    private final List<Tally> tallies = new ArrayList<>();

    PatternRow(List<Expr> key, Expr time, PlanBudget budget) {
        this.budget = budget;
        this.key = key;
        this.time = time;
    }

    /** Whether a row gives it the same value in every match. */
    static boolean needsNoMatch(Expr expr) {
        return expr instanceof Expr.Call call
                ? call.operands().stream().allMatch(PatternRow::needsNoMatch)
                : !(expr instanceof Expr.Input input && input.index() >= NAME);
    }

    /** The value that a record's expression had so many rows earlier. */
    Expr lagged(Expr value, int distance, Token place) {
        Expr earlier = Sequences.replace(
                value,
                part -> isRead(part) ? standIn(lags, new Lag(part, distance), FIRST_LAG, part.type(), place) : null);
        if (isRead(value)) {
            return earlier;
        }
        Expr isMissing = Calls.isNull(lagged(time, distance, place));
        return Calls.choose(List.of(isMissing), List.of(new Expr.NullLiteral(value.type()), earlier), place);
    }

    Expr tallied(Tally tally, Token place) {
        budget.charge(argumentOf(tally), place);
        return standIn(tallies, tally, NAME + 1, tally.type(), place);
    }

    /** Follows the binding of every expression. Columns go in the stream's order, so that patterns which read the same ones share their rows. */
    void settle(List<Expr> conditions) {
        read.addAll(key);
        read.add(time);
        Stream.of(
                        conditions.stream(),
                        lags.stream().map(Lag::value),
                        tallies.stream().map(PatternRow::argumentOf))
                .flatMap(exprs -> exprs)
                .flatMap(this::readBy)
                .distinct()
                .filter(value -> !key.contains(value) && !value.equals(time))
                .sorted(Comparator.comparingInt(value -> value instanceof Expr.Input input ? input.index() : FIRST_LAG))
                .forEach(read::add);
    }

    Expr place(Expr expr) {
        return Sequences.replace(expr, part -> {
            if (isRead(part)) {
                return new Expr.Input(read.indexOf(part), part.type());
            } else if (part instanceof Expr.Input standIn) {
                int past = standIn.index() < NAME ? standIn.index() - FIRST_LAG : lags.size() + standIn.index() - NAME;
                return new Expr.Input(read.size() + past, part.type());
            }
            return null;
        });
    }

    List<RowPattern.Lag> placedLags() {
        return lags.stream()
                .map(lag -> new RowPattern.Lag(read.indexOf(lag.value), lag.distance))
                .toList();
    }

    List<Tally> placedTallies() {
        return tallies.stream().map(this::placeTally).toList();
    }

    private Tally placeTally(Tally tally) {
        Expr argument = place(argumentOf(tally));
        if (tally instanceof RowPattern.Edge edge) {
            return new RowPattern.Edge(edge.variables(), argument, edge.isLast(), edge.offset());
        }
        Aggregate.Kind kind = ((RowPattern.Total) tally).aggregate().kind();
        return new RowPattern.Total(tally.variables(), new Aggregate(kind, argument, tally.type()));
    }

    private Stream<Expr> readBy(Expr expr) {
        Stream.Builder<Expr> found = Stream.builder();
        Sequences.replace(expr, part -> {
            if (!isRead(part)) {
                return null;
            }
            found.add(part);
            return part;
        });
        return found.build();
    }

    private boolean isRead(Expr expr) {
        return expr instanceof Expr.Input input
                ? input.index() < FIRST_LAG
                : !Literals.isLiteral(expr) && (TableLookup.of(expr) != null || key.contains(expr));
    }

    private static Expr argumentOf(Tally tally) {
        return tally instanceof RowPattern.Edge edge
                ? edge.argument()
                : ((RowPattern.Total) tally).aggregate().argument();
    }

    private static <T> Expr standIn(List<T> known, T value, int first, ColumnType type, Token place) {
        Sequences.addIfNew(known, value);
        RequestPlanner.checkCount(
                known.size(), Limits.PATTERN_VALUES, "values that a pattern keeps of its rows", place);
        return new Expr.Input(first + known.indexOf(value), type);
    }
}
