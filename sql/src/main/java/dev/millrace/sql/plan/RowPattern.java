package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;

/**
 * What a MATCH_RECOGNIZE looks for among one key's rows. Its expressions are over a <em>pattern row</em>:
 *
 * <pre>the key | the time | the record's other values | the lags | the variable's name | the tallies</pre>
 *
 * A set of variables is a bit for each.
 *
 * @param withinMs a match's last row is less than this after its first, unless it is 0
 * @param opening every row that can begin a match meets it. It reads nothing past the lags
 */
public record RowPattern(
        Part whole,
        List<Variable> variables,
        long withinMs,
        Skip skip,
        List<Lag> lags,
        List<Tally> tallies,
        Expr opening) {
    public static final long ALL_VARIABLES = -1;

    /** The condition sees the tallies as they would be with the row taken as this variable. */
    public record Variable(String name, Expr condition) {}

    /** A column of the key's row that came so many rows earlier, or NULL if there was none. */
    public record Lag(int column, int distance) {}

    /** Where the search goes on after a match. */
    public record Skip(Kind kind, long variables) {
        /** Stored by position, so new ones go last. */
        public enum Kind {
            PAST_LAST_ROW,
            TO_NEXT_ROW,
            TO_FIRST,
            TO_LAST
        }
    }

    /** A value that a match keeps of its rows of some variables, so that it need not keep the rows. */
    public sealed interface Tally permits Edge, Total {
        long variables();

        ColumnType type();
    }

    /** FIRST or LAST. */
    public record Edge(long variables, Expr argument, boolean isLast, int offset) implements Tally {
        @Override
        public ColumnType type() {
            return argument.type();
        }
    }

    public record Total(long variables, Aggregate aggregate) implements Tally {
        @Override
        public ColumnType type() {
            return aggregate.type();
        }
    }

    public sealed interface Part permits Row, Series, Choice, Repeat {
        boolean canBeEmpty();

        /** The variables that its first row can have. */
        long firstVariables();

        /** How many variables it names once its repeats are written out. */
        long size();
    }

    public record Row(int variable) implements Part {
        @Override
        public boolean canBeEmpty() {
            return false;
        }

        @Override
        public long firstVariables() {
            return 1L << variable;
        }

        @Override
        public long size() {
            return 1;
        }
    }

    public record Series(List<Part> parts) implements Part {
        @Override
        public boolean canBeEmpty() {
            return parts.stream().allMatch(Part::canBeEmpty);
        }

        @Override
        public long firstVariables() {
            long first = 0;
            for (Part part : parts) {
                first |= part.firstVariables();
                if (!part.canBeEmpty()) {
                    break;
                }
            }
            return first;
        }

        @Override
        public long size() {
            return parts.stream().mapToLong(Part::size).sum();
        }
    }

    /** An earlier option is preferred. */
    public record Choice(List<Part> options) implements Part {
        @Override
        public boolean canBeEmpty() {
            return options.stream().anyMatch(Part::canBeEmpty);
        }

        @Override
        public long firstVariables() {
            return options.stream().mapToLong(Part::firstVariables).reduce(0, (one, other) -> one | other);
        }

        @Override
        public long size() {
            return options.stream().mapToLong(Part::size).sum();
        }
    }

    /** Unless it has a bound, its part cannot be empty. */
    public record Repeat(Part part, int least, int most, boolean isReluctant) implements Part {
        public static final int UNBOUNDED = -1;

        @Override
        public boolean canBeEmpty() {
            return least == 0 || part.canBeEmpty();
        }

        @Override
        public long firstVariables() {
            return part.firstVariables();
        }

        @Override
        public long size() {
            return part.size() * Math.max(1, Math.max(least, most));
        }
    }
}
