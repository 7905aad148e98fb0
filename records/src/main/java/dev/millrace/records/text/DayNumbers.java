package dev.millrace.records.text;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the 26 multiples of 1,000 among a spreadsheet's day numbers, which a program that counts its time from 0 also sends. Only
 * such a program has other times in 1970.
 */
public final class DayNumbers {
    private static final long END_OF_1970 = 365 * 86_400_000L;

    /** The first of some rows' times in 1970, and whether there is another that differs. */
    public record EarlyTime(String column, long value, boolean isAlone) {
        /**
         * The refusal of the rows, if this is their only time in 1970 and is such a number.
         *
         * @param text that the rows were read from. It shows whether the time was written as a number
         */
        public @Nullable MillraceException doubt(Supplier<String> text) {
            if (!isAlone || !EpochMillis.isAmongDays(value) || !text.get().contains(Long.toString(value))) {
                return null;
            }
            return new MillraceException(
                    ErrorCode.BAD_RECORD,
                    "field " + TextBody.quote(column) + ": "
                            + EpochMillis.asDayNumber(value).getMessage() + ". If that is meant, write it so");
        }
    }

    private DayNumbers() {}

    static boolean isIn1970(long ms) {
        return ms >= 0 && ms < END_OF_1970;
    }

    public static @Nullable EarlyTime earlyTimeIn(Schema schema, EncodedRows rows) {
        return earlyTimeIn(schema, rows.bytes(), rows.rowCount());
    }

    /** Whether these rows show that their stream counts its time from 0. */
    public static boolean countFromZero(Schema schema, Bytes rows) {
        return earlyTimeIn(schema, rows, ColumnBatch.MAX_ROWS) != null;
    }

    private static @Nullable EarlyTime earlyTimeIn(Schema schema, Bytes rows, int mostRows) {
        List<ColumnType> types = schema.types();
        if (mostRows == 0 || !types.contains(ColumnType.TIMESTAMP)) {
            return null;
        }
        boolean[] isTime = new boolean[types.size()];
        for (int column = 0; column < isTime.length; column++) {
            isTime[column] = types.get(column) == ColumnType.TIMESTAMP;
        }
        RowsReader reader = new RowsReader(types);
        reader.reset(rows);
        EarlyTime found = null;
        for (ColumnBatch batch = new ColumnBatch(types, Math.min(mostRows, ColumnBatch.MAX_ROWS));
                reader.next(batch, isTime); ) {
            for (int column = 0; column < isTime.length; column++) {
                ColumnVector times = batch.column(column);
                for (int row = 0; isTime[column] && row < batch.rowCount(); row++) {
                    long value = times.longs[row];
                    boolean isEarly = isIn1970(value) && !times.isNull(row);
                    if (isEarly && found == null) {
                        found = new EarlyTime(
                                schema.columns().get(column).name().written(), value, true);
                    } else if (isEarly && found != null && found.value() != value) {
                        return new EarlyTime(found.column(), found.value(), false);
                    }
                }
            }
        }
        return found;
    }
}
