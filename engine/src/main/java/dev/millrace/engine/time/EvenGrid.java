package dev.millrace.engine.time;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.List;

/** Windows of one size, which end {@code offsetMs} after each multiple of the slide. */
record EvenGrid(long slideMs, long sizeMs, long offsetMs) implements WindowGrid {
    @Override
    public long firstEndAfter(long time) {
        return time - Math.floorMod(time - offsetMs, slideMs) + slideMs;
    }

    @Override
    public long startOf(long end) {
        return end - sizeMs;
    }

    @Override
    public long firstStartAfter(long time) {
        return lastStartAtOrBefore(time) + slideMs;
    }

    @Override
    public long lastStartAtOrBefore(long time) {
        return time - Math.floorMod(time + sizeMs - offsetMs, slideMs);
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return firstEndAfter(time) - slideMs;
    }

    /** A slide has at most two panes, however small the common divisor of the slide and the size is. */
    @Override
    public Expr paneEndOf(Expr time) {
        Expr end = edgeAfter(time, offsetMs);
        if (sizeMs % slideMs == 0) {
            return end;
        }
        Expr start = edgeAfter(time, offsetMs - sizeMs);
        Expr endIsFirst = new Expr.Call(Operator.LESS, List.of(end, start), ColumnType.BOOLEAN);
        return new Expr.Call(Operator.CASE, List.of(endIsFirst, end, start), ColumnType.BIGINT);
    }

    private Expr edgeAfter(Expr time, long someEdge) {
        long lead = slideMs - Math.floorMod(someEdge, slideMs);
        Expr slides = apply(Operator.DIVIDE, apply(Operator.ADD, time, slideMs + lead), slideMs);
        return apply(Operator.SUBTRACT, apply(Operator.MULTIPLY, slides, slideMs), lead);
    }

    private static Expr apply(Operator operator, Expr left, long right) {
        return new Expr.Call(
                operator, List.of(left, new Expr.LongLiteral(right, ColumnType.BIGINT)), ColumnType.BIGINT);
    }
}
