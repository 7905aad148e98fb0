package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Function;

/** One row's arguments to a function, and what the function has spent on them. */
final class Arguments {
    /** No value may cost more steps than this, whether or not its evaluation has a limit. */
    static final long MOST_STEPS = 1L << 26;

    /** Thrown where there is no value, which becomes NULL and counts as a fault. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and is caught one call up.
    static final NoValue NO_VALUE = new NoValue();

    static final class NoValue extends RuntimeException {
        private static final long serialVersionUID = 1;

        private NoValue() {
            super(null, null, false, false);
        }
    }

    private final ColumnVector[] values;
    private final Object[] made;
    private final String[] madeOf;
    private int row;
    private long steps;
    private int[] scratch = IntArrays.EMPTY_ARRAY;

    private long[] trail = LongArrays.EMPTY_ARRAY;

    Arguments(ColumnVector[] values) {
        this.values = values;
        made = new Object[values.length];
        madeOf = new String[values.length];
    }

    void moveTo(int newRow) {
        row = newRow;
        steps = 0;
    }

    String text(int index) {
        return values[index].texts[row];
    }

    long integer(int index) {
        return values[index].longs[row];
    }

    double real(int index) {
        return values[index].doubles[row];
    }

    /** Call it before the work is done. */
    void spend(long more) {
        require(steps + more <= MOST_STEPS);
        steps += more;
    }

    /** For steps that were sure to stay within the limit. */
    void count(long taken) {
        steps += taken;
    }

    /** At least so many numbers, with any values. */
    int[] scratch(int length) {
        scratch = IntArrays.grow(scratch, length, 0);
        return scratch;
    }

    /** At least so many words, which keep their values while no more are asked for. */
    long[] trail(int length) {
        if (trail.length < length) {
            trail = new long[2 * length];
        }
        return trail;
    }

    /** What is made of a text argument. That is seldom another than in the row before, so the last is kept. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"
    }) // Each argument has one meaning, and an equal text is only made again.
    <T> T made(int index, Function<String, T> maker) {
        if (madeOf[index] != text(index)) {
            made[index] = maker.apply(text(index));
            madeOf[index] = text(index);
        }
        return (T) made[index];
    }

    long steps() {
        return steps;
    }

    /** A function may give text as long as its first argument, or as long as {@code ||} may. */
    void checkLength(long chars) {
        require(chars <= Math.max(Limits.CONCATENATED_CHARS, text(0).length()));
    }

    static void require(boolean hasValue) {
        if (!hasValue) {
            throw NO_VALUE;
        }
    }
}
