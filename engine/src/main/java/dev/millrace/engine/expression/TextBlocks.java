package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;

/** How many rows to evaluate together, so that the texts which are made for them stay small. */
public final class TextBlocks {
    /** About what the texts of one block may take. */
    public static final long BYTES = 4 << 20;

    private TextBlocks() {}

    /** For one row, at any depth. */
    public static int textsMadeBy(Expr expr) {
        int count = 0;
        if (expr instanceof Expr.Call call) {
            count = call.type() == ColumnType.VARCHAR ? 1 : 0;
            for (int i = 0; i < call.operands().size(); i++) {
                count += textsMadeBy(call.operands().get(i));
            }
        }
        return count;
    }

    /** For rows that each take so many bytes, and have so many texts made of them. */
    public static int rowsAtOnce(int textCount, long inputBytes) {
        long rowBytes = 1 + inputBytes + textCount * Math.max(inputBytes, Limits.CONCATENATED_CHARS);
        return (int) Math.max(1, Math.min(ColumnBatch.MAX_ROWS, BYTES / rowBytes));
    }
}
