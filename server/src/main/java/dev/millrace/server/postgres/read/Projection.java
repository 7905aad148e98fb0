package dev.millrace.server.postgres.read;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import dev.millrace.server.runtime.ReplyBudget;
import dev.millrace.sql.plan.Expr;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a source that pass a filter, as the values of some expressions. It takes no memory until it is pulled. */
final class Projection implements Rows {
    static final long VECTOR_BYTES = 10L * ColumnBatch.MAX_ROWS;
    private static final long TEXT_BYTES = 2L * Limits.CONCATENATED_CHARS;

    /** Text that is computed may be long, so a batch has room for about this many such values. */
    private static final int TEXTS_IN_BATCH = 16;

    private final Context context;
    private final Source source;
    private final List<ColumnType> types;
    private final Expr filter;
    private final List<Expr> outputs;
    private final MemoryBudget.Lease lease;
    private final ReplyBudget.Part longTexts;
    private final Effort effort = new Effort();
    private final Evaluator evaluator;
    private final ColumnVector[] values;
    private @Nullable ColumnBatch batch;
    private int[] passed = {};
    private int passedCount;
    private int given;
    private long leasedTextBytes;
    private long reservedTextBytes;

    Projection(Context context, Source source, List<ColumnType> types, Expr filter, List<Expr> outputs) {
        this.context = context;
        this.source = source;
        this.types = types;
        this.filter = filter;
        this.outputs = outputs;
        lease = context.memory().lease("another SELECT");
        values = new ColumnVector[outputs.size()];
        longTexts = context.reader().newPart();
        effort.begin(0, Long.MAX_VALUE, this::mustStop);
        evaluator = new Evaluator(effort);
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        while (given == passedCount) {
            if (!evaluateBatch()) {
                return null;
            }
        }
        int position = passed[given++];
        @Nullable Object[] row = new Object[values.length];
        for (int column = 0; column < row.length; column++) {
            row[column] = boxed(values[column], position);
        }
        return row;
    }

    @Override
    public void close() {
        source.close();
        lease.release();
        longTexts.resize(0);
    }

    private boolean evaluateBatch() {
        if (batch == null) {
            batch = newBatch();
            passed = new int[batch.capacity()];
        }
        evaluator.release();
        batch.releaseTexts(batch.rowCount());
        batch.clear();
        reservedTextBytes = 0;
        longTexts.resize(0);
        int count = source.fill(batch);
        batch.setRowCount(count);
        Arrays.setAll(passed, position -> position);
        passedCount = evaluator.filter(filter, batch, passed, count, passed);
        given = 0;
        for (int column = 0; column < values.length; column++) {
            values[column] = evaluator.evaluate(outputs.get(column), batch, passed, passedCount);
        }
        reserveTexts();
        // Values that were interrupted mean nothing.
        context.interruption().check();
        return count > 0;
    }

    /** The evaluator asks before each operation, so text is accounted for as it is made. */
    private boolean mustStop() {
        reserveTexts();
        return context.interruption().isDue();
    }

    /** A stored text may be far longer than any that was allowed for, and so may what is computed from it. */
    private void reserveTexts() {
        long bytes = 2 * (Long.MAX_VALUE - effort.roomBytes()) - leasedTextBytes;
        if (bytes > reservedTextBytes) {
            longTexts.reserve(bytes);
            reservedTextBytes = bytes;
        }
    }

    private ColumnBatch newBatch() {
        int texts = computedTexts(filter)
                + outputs.stream().mapToInt(Projection::computedTexts).sum();
        int rows = texts == 0 ? ColumnBatch.MAX_ROWS : Math.max(1, TEXTS_IN_BATCH / texts);
        leasedTextBytes = TEXT_BYTES * texts * rows;
        lease.grow(VECTOR_BYTES * (types.size() + outputs.size()) + leasedTextBytes);
        return new ColumnBatch(types, rows);
    }

    private static int computedTexts(Expr expr) {
        int count = 0;
        if (expr instanceof Expr.Call call) {
            count = call.type() == ColumnType.VARCHAR ? 1 : 0;
            for (Expr operand : call.operands()) {
                count += computedTexts(operand);
            }
        }
        return count;
    }

    static @Nullable Object boxed(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column.type) {
            case BOOLEAN -> column.longs[row] != 0;
            case DOUBLE -> column.doubles[row];
            case VARCHAR -> column.texts[row];
            case BIGINT, INT, TIMESTAMP -> column.longs[row];
        };
    }
}
