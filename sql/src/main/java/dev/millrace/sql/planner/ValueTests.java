package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Operator;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** Brings the sides of a test, as they were written, to one kind of value, and then builds its {@link Comparisons}. */
final class ValueTests {
    private final Flavours flavours;
    private final FineTimes fine;

    /** @param namesKeys a time names a table's key, so it is cut to the millisecond as it was when the row was written */
    ValueTests(Flavours flavours, boolean namesKeys) {
        this.flavours = flavours;
        fine = namesKeys ? new FineTimes(false) : flavours.fine();
    }

    Expr compare(Operator comparison, Expr left, Expr right, Token place) {
        List<Expr> pair = pair(left, right, place);
        return fine.compare(comparison, pair.get(0), pair.get(1), place);
    }

    Expr between(Expr value, Expr low, Expr high, Token place) {
        Expr notBelow = compare(Operator.GREATER_OR_EQUAL, value, low, place);
        Expr notAbove = compare(Operator.LESS_OR_EQUAL, value, high, place);
        return Calls.connect(Operator.AND, List.of(notBelow, notAbove), place);
    }

    Expr in(Expr value, List<Expr> candidates, Token place) {
        List<List<Expr>> pairs = candidates.stream()
                .map(candidate -> pair(value, candidate, place))
                .toList();
        if (!fine.isRounded(value)
                && pairs.stream().allMatch(pair -> pair.get(0).equals(value) && !fine.isRounded(pair.get(1)))) {
            return Comparisons.in(value, pairs.stream().map(pair -> pair.get(1)).toList(), place);
        }
        List<Expr> alternatives = pairs.stream()
                .map(pair -> fine.compare(Operator.EQUAL, pair.get(0), pair.get(1), place))
                .toList();
        return Calls.connect(Operator.OR, alternatives, place);
    }

    Expr distinct(Expr left, Expr right, Token place) {
        List<Expr> pair = pair(left, right, place);
        List<Expr> exact = fine.exactPair(pair.get(0), pair.get(1), place);
        return Comparisons.distinct(exact.get(0), exact.get(1), place);
    }

    Expr nullIf(Expr value, Expr other, Token place) {
        List<Expr> pair = aligned(value, other, place);
        Expr kept = pair.stream().anyMatch(fine::isRounded) || !pair.equals(pair(value, other, place))
                ? Calls.choose(
                        List.of(compare(Operator.EQUAL, value, other, place)),
                        List.of(Types.BARE_NULL, pair.get(0)),
                        place)
                : Functions.call("NULLIF", pair, place);
        return flavours.widenedTo(pair.get(1), flavours.likeAll(kept, pair.subList(0, 1)));
    }

    /** Scaling leaves an error in a DOUBLE's last bit, which must not tell two equal intervals apart. */
    private List<Expr> pair(Expr left, Expr right, Token place) {
        List<Expr> pair = aligned(left, right, place);
        boolean isScaled =
                pair.stream().anyMatch(side -> side instanceof Expr.Call && side.type() == ColumnType.DOUBLE);
        return isScaled
                        && pair.stream().allMatch(side -> flavours.of(side) == Flavour.INTERVAL)
                        && fine.areLengths(pair)
                ? pair.stream().map(flavours::inWholeMillis).toList()
                : pair;
    }

    private List<Expr> aligned(Expr left, Expr right, Token place) {
        List<Expr> pair = List.of(flavours.comparedWith(right, left, place), flavours.comparedWith(left, right, place));
        return left.type() == ColumnType.TIMESTAMP || right.type() == ColumnType.TIMESTAMP
                ? flavours.session().aligned(pair, place)
                : pair;
    }
}
