package dev.millrace.engine.pattern;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.RowPattern;
import java.util.function.Function;

/** FIRST or LAST. The state counts rows, up to one past the offset. FIRST then has the last of those rows' values, and LAST has them all. */
record EdgeTally(RowPattern.Edge edge) implements Tally {
    @Override
    public Bytes add(Bytes state, Function<Expr, ColumnVector> row, long position) {
        ByteReader in = new ByteReader(state);
        long count = state.length() == 0 ? 0 : in.getUnsigned();
        if (count > edge.offset()) {
            if (!edge.isLast()) {
                return state;
            }
            ResultValues.skip(in);
            count--;
        }
        ByteWriter out = new ByteWriter(in.remaining() + 2 * Long.BYTES).putUnsigned(count + 1);
        if (edge.isLast() || count == edge.offset()) {
            ResultValues.write(row.apply(edge.argument()), 0, out.putRaw(in.getRaw(in.remaining())));
        }
        return out.view();
    }

    @Override
    public int load(Bytes state, ColumnVector into) {
        ByteReader in = new ByteReader(state);
        if (state.length() > 0 && in.getUnsigned() > edge.offset()) {
            ResultValues.read(in, into, 0);
        } else {
            into.setNull(0);
        }
        return 0;
    }
}
