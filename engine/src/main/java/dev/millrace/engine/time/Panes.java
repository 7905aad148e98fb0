package dev.millrace.engine.time;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.List;

/**
 * Cuts time into <em>panes</em>, inside which no window of a grid starts or ends. A slide has at most two, however small the common
 * divisor of the slide and the size is. The instants here are not negative.
 */
public final class Panes {
    private final EvenGrid edges;

    /** A pane ends wherever one of these windows starts or ends. */
    Panes(EvenGrid edges) {
        this.edges = edges;
    }

    /** Of the pane that holds the instant, as the next two are. */
    public long startOf(long time) {
        return Math.max(edges.lastEndAtOrBefore(time), edges.lastStartAtOrBefore(time));
    }

    public long endOf(long time) {
        long end = edges.firstEndAfter(time);
        return edges.sizeMs() == edges.slideMs() ? end : Math.min(end, edges.firstStartAfter(time));
    }

    public Expr endOf(Expr time) {
        Expr end = edgeAfter(time, edges.offsetMs());
        if (edges.sizeMs() % edges.slideMs() == 0) {
            return end;
        }
        Expr start = edgeAfter(time, edges.offsetMs() - edges.sizeMs());
        Expr endIsFirst = new Expr.Call(Operator.LESS, List.of(end, start), ColumnType.BOOLEAN);
        return new Expr.Call(Operator.CASE, List.of(endIsFirst, end, start), ColumnType.BIGINT);
    }

    /** Every pane ends at a multiple of it. */
    public long grainMs() {
        return Cadence.commonGrain(
                Cadence.commonGrain(edges.slideMs(), edges.sizeMs()), Math.floorMod(edges.offsetMs(), edges.slideMs()));
    }

    private Expr edgeAfter(Expr time, long someEdge) {
        long slideMs = edges.slideMs();
        long lead = slideMs - Math.floorMod(someEdge, slideMs);
        Expr slides = apply(Operator.DIVIDE, apply(Operator.ADD, time, slideMs + lead), slideMs);
        return apply(Operator.SUBTRACT, apply(Operator.MULTIPLY, slides, slideMs), lead);
    }

    private static Expr apply(Operator operator, Expr left, long right) {
        return new Expr.Call(
                operator, List.of(left, new Expr.LongLiteral(right, ColumnType.BIGINT)), ColumnType.BIGINT);
    }
}
