package dev.millrace.engine.pattern;

import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An aggregate. Its state is a window's as that is written, so the two give the same bits. */
final class TotalTally implements Tally {
    private static final int[] ONLY = {0};

    private final Aggregate aggregate;
    private final Aggregate.@Nullable Ordered ordered;
    private final CellLayout layout;

    TotalTally(Aggregate aggregate) {
        this.aggregate = aggregate;
        ordered = Aggregate.Ordered.of(aggregate.argument());
        layout = new CellLayout(List.of(StateKind.of(aggregate)));
    }

    @Override
    public Bytes add(Bytes state, Function<Expr, ColumnVector> row, long position) {
        ColumnVector value = row.apply(ordered == null ? aggregate.argument() : ordered.value());
        ColumnVector by = ordered == null ? value : row.apply(ordered.by());
        if (value.isNull(0) || by.isNull(0)) {
            return state;
        }
        long rank = ordered == null ? 0 : OrderedLongs.of(by, 0) ^ (ordered.isFalling() ? -1 : 0);
        Cells cell = cellOf(state);
        layout.accumulate(0, new Arguments(value, any -> rank, any -> position), ONLY, ONLY, 1, cell);
        ByteWriter out = new ByteWriter();
        layout.write(cell, ONLY, 1, out);
        return out.view().equals(state) ? state : Bytes.of(out.toArray());
    }

    @Override
    public int load(Bytes state, ColumnVector into) {
        return layout.finish(0, aggregate.kind(), cellOf(state), ONLY, 1, into);
    }

    private Cells cellOf(Bytes state) {
        Cells cell = new Cells(layout.wordCount());
        if (state.length() > 0) {
            layout.mergeWritten(new ByteReader(state), ONLY, 1, cell);
        }
        return cell;
    }
}
