package dev.millrace.engine.pattern;

import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.plan.RowPattern.Part;
import dev.millrace.sql.plan.RowPattern.Repeat;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A pattern as a graph of instructions. One either takes a row as some variable, or forks. Every loop in it takes a row. */
final class Program {
    /** The instruction that a whole match ends at. */
    static final int DONE = 0;

    private static final int FORK = -1;

    final int start;
    private final IntArrayList variables = new IntArrayList();
    private final IntArrayList nexts = new IntArrayList();
    private final IntArrayList fallbacks = new IntArrayList();

    Program(Part whole) {
        add(0, DONE, DONE);
        start = compile(whole, DONE);
    }

    int size() {
        return variables.size();
    }

    long retainedBytes() {
        return 3L * Integer.BYTES * variables.elements().length;
    }

    boolean isFork(int instruction) {
        return variables.getInt(instruction) == FORK;
    }

    int variableOf(int instruction) {
        return variables.getInt(instruction);
    }

    /** For a fork, the way that is preferred. */
    int next(int instruction) {
        return nexts.getInt(instruction);
    }

    int fallback(int fork) {
        return fallbacks.getInt(fork);
    }

    /** Returns the instruction that the part begins at. */
    private int compile(Part part, int then) {
        if (part instanceof RowPattern.Row row) {
            return add(row.variable(), then, DONE);
        } else if (part instanceof RowPattern.Series series) {
            int first = then;
            for (int i = series.parts().size() - 1; i >= 0; i--) {
                first = compile(series.parts().get(i), first);
            }
            return first;
        } else if (part instanceof RowPattern.Choice choice) {
            int first = compile(choice.options().get(choice.options().size() - 1), then);
            for (int i = choice.options().size() - 2; i >= 0; i--) {
                first = add(FORK, compile(choice.options().get(i), then), first);
            }
            return first;
        }
        return compileRepeat((Repeat) part, then);
    }

    private int compileRepeat(Repeat repeat, int then) {
        int first = then;
        int required = repeat.least();
        if (repeat.most() == Repeat.UNBOUNDED) {
            int loop = add(FORK, DONE, DONE);
            int body = compile(repeat.part(), loop);
            link(loop, body, then, repeat.isReluctant());
            first = required-- > 0 ? body : loop;
        }
        for (int optional = repeat.most() - repeat.least(); optional > 0; optional--) {
            int body = compile(repeat.part(), first);
            first = add(FORK, DONE, DONE);
            link(first, body, then, repeat.isReluctant());
        }
        for (; required > 0; required--) {
            first = compile(repeat.part(), first);
        }
        return first;
    }

    private void link(int fork, int again, int then, boolean isReluctant) {
        nexts.set(fork, isReluctant ? then : again);
        fallbacks.set(fork, isReluctant ? again : then);
    }

    private int add(int variable, int next, int fallback) {
        variables.add(variable);
        nexts.add(next);
        fallbacks.add(fallback);
        return size() - 1;
    }
}
