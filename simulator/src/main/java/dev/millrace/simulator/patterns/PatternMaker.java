package dev.millrace.simulator.patterns;

import static dev.millrace.simulator.patterns.PatternSpec.ANY;
import static dev.millrace.simulator.patterns.PatternSpec.UNBOUNDED;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.patterns.PatternSpec.Event;
import dev.millrace.simulator.patterns.PatternSpec.One;
import dev.millrace.simulator.patterns.PatternSpec.Shape;
import dev.millrace.simulator.patterns.PatternSpec.Term;
import dev.millrace.simulator.patterns.PatternSpec.Then;
import dev.millrace.simulator.patterns.PatternSpec.Times;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Draws one pattern over values of {@code x} from 0 to 9. */
public final class PatternMaker {
    private final Dice dice;
    private final boolean isPlain;
    private final TreeSet<Character> variables = new TreeSet<>();
    private boolean hasSubset;
    private boolean looksBack;

    private PatternMaker(Dice dice, boolean isPlain) {
        this.dice = dice;
        this.isPlain = isPlain;
    }

    public static PatternSpec draw(Dice dice) {
        return new PatternMaker(dice, false).pattern(false);
    }

    /** One that Flink takes too: a row of different variables that does not end greedily, with no groups, subsets or PREV.
     *
     * @param isExclusive no row meets two variables' conditions, so there is never a choice
     */
    public static PatternSpec drawPlain(Dice dice, boolean isExclusive) {
        return new PatternMaker(dice, true).pattern(isExclusive);
    }

    private PatternSpec pattern(boolean isExclusive) {
        Shape shape = isPlain ? plainShape() : shape(dice.between(1, 3));
        hasSubset = !isPlain && variables.containsAll(List.of('A', 'B')) && dice.chance(0.3);
        looksBack = !isPlain && dice.chance(0.4);
        Map<Character, Term> conditions = new TreeMap<>();
        variables.forEach(variable -> conditions.put(variable, condition(variable, isExclusive)));
        if (!isPlain && dice.chance(0.15)) {
            variables.add('S');
            shape = new Then(new One('S'), shape);
        }
        List<Term> measures = new ArrayList<>();
        for (char variable : variables) {
            measures.add(edge("FIRST", variable, "id", 0, 0));
            measures.add(count(variable));
        }
        for (int more = dice.between(0, 3); more > 0; more--) {
            measures.add(isPlain || dice.chance(0.6) ? number(anyVariable()) : otherMeasure(anyVariable()));
        }
        String skip = dice.chance(isPlain ? 1 : 0.7)
                ? dice.oneOf(List.of("PAST LAST ROW", "PAST LAST ROW", "TO NEXT ROW"))
                : dice.oneOf(List.of("TO FIRST ", "TO LAST ", "TO ")) + namedVariable();
        if (isPlain && shape instanceof Then then && then.second() instanceof One last && dice.chance(0.3)) {
            skip = dice.oneOf(List.of("TO FIRST ", "TO LAST ")) + last.variable();
        }
        return new PatternSpec(
                shape,
                conditions,
                measures,
                dice.chance(0.5) ? 0 : 10 * dice.anyScale(1, 500),
                skip,
                isPlain || dice.chance(0.9),
                hasSubset);
    }

    private Shape plainShape() {
        int count = dice.between(2, 4);
        Shape shape = dice.chance(0.7) ? one('A') : times(one('A'), 1);
        for (char variable = 'B'; variable < 'A' + count - 1; variable++) {
            shape = new Then(shape, dice.chance(0.2) ? one(variable) : times(one(variable), 0));
        }
        return new Then(shape, one((char) ('A' + count - 1)));
    }

    /** It takes at least one row. */
    private Shape shape(int depth) {
        if (depth == 0) {
            return one((char) dice.between('A', 'D'));
        }
        Shape part = shape(depth - 1);
        return switch (dice.between(0, 5)) {
            case 0 -> new PatternSpec.Or(part, shape(depth - 1));
            case 1 -> times(part, 1);
            case 2 -> new Then(times(shape(dice.between(0, depth - 1)), 0), part);
            case 3 -> new Then(part, optional(times(shape(dice.between(0, depth - 1)), 0)));
            default -> new Then(part, shape(dice.between(0, depth - 1)));
        };
    }

    private Shape optional(Shape shape) {
        return dice.chance(0.1) ? new Times(shape, 0, dice.between(1, 2), dice.chance(0.3)) : shape;
    }

    private Shape one(char variable) {
        variables.add(variable);
        return new One(variable);
    }

    private Shape times(Shape each, int fewest) {
        int least = dice.chance(0.6) ? fewest : dice.between(fewest, 2);
        int most = dice.chance(0.6) ? UNBOUNDED : Math.max(1, least + dice.between(0, 2));
        return new Times(each, least, most, least != most && dice.chance(0.35));
    }

    /** At most about two rows in three meet it, so that matches end. */
    private Term condition(char variable, boolean isExclusive) {
        Term own = edge("LAST", isPlain || dice.chance(0.5) ? variable : ANY, "x", 0, 0);
        long bound = dice.between(2, 7);
        Term simple = isExclusive
                ? new Term(
                        "MOD(%s, %d) = %d".formatted(own.sql(), variables.size(), variable - 'A'),
                        taken -> own.value().apply(taken) instanceof Long x && x % variables.size() == variable - 'A')
                : compare(own, new Term(String.valueOf(bound), taken -> bound));
        if (dice.chance(0.5)) {
            return simple;
        }
        Term other = compare(own, number(anyVariable()));
        return new Term(
                simple.sql() + " AND (" + other.sql() + ") IS NOT FALSE",
                taken -> Boolean.TRUE.equals(simple.value().apply(taken))
                        && !Boolean.FALSE.equals(other.value().apply(taken)));
    }

    private Term compare(Term left, Term right) {
        boolean isLess = dice.chance(0.5);
        return new Term(
                left.sql() + (isLess ? " < " : " >= ") + right.sql(),
                taken -> left.value().apply(taken) instanceof Long one
                                && right.value().apply(taken) instanceof Long other
                        ? (Object) ((one < other) == isLess)
                        : null);
    }

    private Term number(char variable) {
        return switch (dice.between(0, looksBack ? 8 : 5)) {
            case 0 -> count(variable);
            case 1 -> total("SUM(%sx)", variable, rows -> valuesOf(rows).sum());
            case 2 -> total("MIN(%sx)", variable, rows -> valuesOf(rows).min().orElseThrow());
            case 3 -> total("MAX(%sx)", variable, rows -> valuesOf(rows).max().orElseThrow());
            case 4, 5 -> edge(dice.oneOf(List.of("FIRST", "LAST")), variable, "x", dice.between(0, 2), 0);
            case 6 -> edge(dice.oneOf(List.of("FIRST", "LAST")), variable, "x", dice.between(0, 1), dice.between(1, 3));
            default -> edge("LAST", variable, "x", 0, dice.between(1, 2));
        };
    }

    private Term otherMeasure(char variable) {
        return switch (dice.between(0, 4)) {
            case 0 ->
                total("AVG(%sx)", variable, rows -> (double) valuesOf(rows).sum() / rows.size());
            case 1 ->
                total(
                        "SUM(%sx * 0.1)",
                        variable,
                        rows -> valuesOf(rows)
                                .mapToObj(x -> new BigDecimal(x * 0.1))
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                .doubleValue());
            case 2 ->
                total(
                        "MAX('x' || %sx)",
                        variable, rows -> "x" + valuesOf(rows).max().orElseThrow());
            case 3 ->
                total(
                        "MIN_BY(%sid, %sx)",
                        variable,
                        rows -> rows.stream()
                                .sorted(Comparator.comparing(row -> Objects.requireNonNull(row.x())))
                                .toList()
                                .get(0)
                                .id());
            default ->
                new Term(
                        "CLASSIFIER()",
                        taken -> String.valueOf(
                                taken.variables().charAt(taken.variables().length() - 1)));
        };
    }

    private static Term count(char variable) {
        return new Term("COUNT(" + (variable == ANY ? "*" : variable + ".id") + ")", taken ->
                (long) taken.placesOf(variable).size());
    }

    /** The function gets the variable's rows that have an {@code x}, if there are any. */
    private static Term total(String sql, char variable, Function<List<Event>, Object> value) {
        return new Term(sql.replace("%s", prefixOf(variable)), taken -> {
            List<Event> known = taken.placesOf(variable).stream()
                    .map(taken.rows()::get)
                    .filter(row -> row.x() != null)
                    .toList();
            return known.isEmpty() ? null : value.apply(known);
        });
    }

    private static Term edge(String function, char variable, String column, int offset, int back) {
        String sql = prefixOf(variable) + column;
        if (offset > 0 || function.equals("FIRST")) {
            sql = function + "(" + sql + (offset == 0 ? "" : ", " + offset) + ")";
        }
        return new Term(back == 0 ? sql : "PREV(" + sql + (back == 1 ? "" : ", " + back) + ")", taken -> {
            List<Integer> places = taken.placesOf(variable);
            int place = offset >= places.size()
                    ? -1
                    : places.get(function.equals("FIRST") ? offset : places.size() - 1 - offset) - back;
            return place < 0 ? null : columnOf(taken.rows().get(place), column);
        });
    }

    private static @Nullable Long columnOf(Event row, String column) {
        return column.equals("id") ? Long.valueOf(row.id()) : row.x();
    }

    private static LongStream valuesOf(List<Event> rows) {
        return rows.stream().mapToLong(row -> Objects.requireNonNull(row.x()));
    }

    private static String prefixOf(char variable) {
        return variable == ANY ? "" : variable + ".";
    }

    private char anyVariable() {
        return !isPlain && dice.chance(0.2) ? ANY : namedVariable();
    }

    private char namedVariable() {
        return hasSubset && dice.chance(0.4) ? PatternSpec.SUBSET : dice.oneOf(List.copyOf(variables));
    }
}
