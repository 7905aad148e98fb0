package dev.millrace.engine.derived;

import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.TableLookup;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/**
 * The most that a reader's partial takes for one row. A piece is folded whole, so one that weighed too much would stop that reader.
 *
 * @param fixedBytes for its numbers and literals
 * @param copies how often it may hold any one text of the row
 */
public record RowWeight(long fixedBytes, int copies) {
    public static final RowWeight NONE = new RowWeight(0, 0);

    /** A key, a number as text, or an aggregate's state of one value. */
    private static final int VALUE_BYTES = 32;

    /** {@code longestText} gives the bytes of a joined column. */
    public static RowWeight of(QueryPlan reader, ToLongFunction<TableLookup> longestText) {
        Int2IntOpenHashMap copiesByColumn = new Int2IntOpenHashMap();
        long fixedBytes = 0;
        for (Expr held : FoldShape.inGraph(reader).expressions()) {
            fixedBytes += weigh(held, copiesByColumn, longestText);
        }
        return new RowWeight(
                fixedBytes, copiesByColumn.values().intStream().max().orElse(1));
    }

    public RowWeight max(RowWeight other) {
        return new RowWeight(Math.max(fixedBytes, other.fixedBytes), Math.max(copies, other.copies));
    }

    public long total(long rows, long rowsBytes) {
        return rows * fixedBytes + rowsBytes * copies;
    }

    private static long weigh(Expr held, Int2IntOpenHashMap copiesByColumn, ToLongFunction<TableLookup> longestText) {
        TableLookup joined = TableLookup.of(held);
        if (joined != null && joined.type() == ColumnType.VARCHAR) {
            return Math.max(VALUE_BYTES, longestText.applyAsLong(joined));
        } else if (held instanceof Expr.TextLiteral literal) {
            return literal.value().getBytes(StandardCharsets.UTF_8).length;
        } else if (held.type() == ColumnType.VARCHAR && held instanceof Expr.Call call) {
            LongSummaryStatistics operands = call.operands().stream()
                    .mapToLong(operand -> weigh(operand, copiesByColumn, longestText))
                    .summaryStatistics();
            boolean picksOne = call.operator() == Operator.CASE || call.operator() == Operator.COALESCE;
            return picksOne ? operands.getMax() : operands.getSum();
        } else if (held.type() == ColumnType.VARCHAR && held instanceof Expr.Input input) {
            copiesByColumn.addTo(input.index(), 1);
        }
        return VALUE_BYTES;
    }
}
