package dev.millrace.simulator.patterns;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A MATCH_RECOGNIZE, in a form that gives both its SQL and its meaning. It reads the columns {@code k}, {@code id} and {@code x}. A variable is
 * one letter, and {@link #SUBSET} stands for A and B.
 *
 * @param withinMs or 0
 * @param skip the words after AFTER MATCH SKIP
 */
public record PatternSpec(
        Shape shape,
        Map<Character, Term> conditions,
        List<Term> measures,
        long withinMs,
        String skip,
        boolean hasKey,
        boolean hasSubset) {
    public static final char SUBSET = 'U';
    public static final char ANY = '*';
    public static final int UNBOUNDED = Integer.MAX_VALUE;

    public record Event(
            long time, long key, long id, @Nullable Long x) {}

    /** A match so far: one key's rows, the first that it has, and the variable of each that it has. */
    public record Taken(List<Event> rows, int start, CharSequence variables) {
        /** Where among the rows those of a variable are. */
        public List<Integer> placesOf(char variable) {
            return IntStream.range(0, variables.length())
                    .filter(at -> variable == ANY
                            || variables.charAt(at) == variable
                            || (variable == SUBSET && variables.charAt(at) <= 'B'))
                    .mapToObj(at -> start + at)
                    .toList();
        }
    }

    public record Term(String sql, Function<Taken, @Nullable Object> value) {}

    public sealed interface Shape {
        String sql();
    }

    public record One(char variable) implements Shape {
        @Override
        public String sql() {
            return String.valueOf(variable);
        }
    }

    public record Then(Shape first, Shape second) implements Shape {
        @Override
        public String sql() {
            return first.sql() + " " + second.sql();
        }
    }

    public record Or(Shape first, Shape second) implements Shape {
        @Override
        public String sql() {
            return "(" + first.sql() + " | " + second.sql() + ")";
        }
    }

    public record Times(Shape each, int least, int most, boolean isReluctant) implements Shape {
        @Override
        public String sql() {
            String bounds = "{" + least + (least == most ? "" : "," + (most == UNBOUNDED ? "" : most)) + "}";
            return (each instanceof One ? each.sql() : "(" + each.sql() + ")")
                    + Map.of("{0,}", "*", "{1,}", "+", "{0,1}", "?").getOrDefault(bounds, bounds)
                    + (isReluctant ? "?" : "");
        }
    }

    public String sql(String timeColumn) {
        return "MATCH_RECOGNIZE (" + (hasKey ? "PARTITION BY k " : "") + "ORDER BY " + timeColumn + " MEASURES "
                + IntStream.range(0, measures.size())
                        .mapToObj(at -> measures.get(at).sql + " AS m" + at)
                        .collect(Collectors.joining(", "))
                + " ONE ROW PER MATCH AFTER MATCH SKIP " + skip + " PATTERN (" + shape.sql() + ")"
                + (withinMs == 0 ? "" : " WITHIN INTERVAL '" + withinMs / 1000.0 + "' SECOND")
                + (hasSubset ? " SUBSET U = (A, B)" : "")
                + " DEFINE "
                + conditions.entrySet().stream()
                        .map(each -> each.getKey() + " AS " + each.getValue().sql)
                        .collect(Collectors.joining(", "))
                + ")";
    }
}
