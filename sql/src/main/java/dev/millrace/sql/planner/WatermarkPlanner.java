package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.WatermarkContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks the WATERMARK of a CREATE STREAM, and the options that go with it. */
final class WatermarkPlanner {
    static final String MAX_AHEAD = "max_ahead";
    static final String MAX_JUMP = "max_jump";
    private static final long DEFAULT_MAX_AHEAD_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long DEFAULT_MAX_JUMP_MS = TimeUnit.DAYS.toMillis(1);

    private WatermarkPlanner() {}

    static @Nullable Watermark plan(List<WatermarkContext> clauses, List<Column> columns, Settings settings) {
        if (clauses.size() > 1) {
            throw SqlErrors.bad(clauses.get(1).start, "a stream can have only one WATERMARK");
        }
        if (clauses.isEmpty()) {
            settings.refuse(MAX_AHEAD, "needs a WATERMARK");
            settings.refuse(MAX_JUMP, "needs a WATERMARK");
            return null;
        }
        WatermarkContext clause = clauses.get(0);
        Name stamp = Tokens.name(clause.stamp);
        String follows = Tokens.name(clause.follows).key();
        int column = columnOf(stamp, columns, clause.stamp.start);
        if (follows.equals(StreamColumns.ACCEPTED_AT)) {
            settings.refuse(MAX_JUMP, "is only for a WATERMARK that follows the data");
        } else if (!follows.equals(stamp.key())) {
            throw SqlErrors.bad(
                    clause.follows.start,
                    "a WATERMARK follows accepted_at for live data, or " + SqlErrors.quote(stamp.written())
                            + " itself for history");
        }
        long delayMs = clause.interval() == null ? 0 : Durations.millis(clause.interval());
        if (delayMs < 0) {
            throw SqlErrors.bad(clause.interval().start, "a WATERMARK's delay cannot be negative");
        }
        if (delayMs > Limits.MAX_SIZE_MS) {
            throw SqlErrors.pastLimit(
                    clause.interval().start,
                    TimeUnit.MILLISECONDS.toDays(Limits.MAX_SIZE_MS),
                    "days in a WATERMARK's delay");
        }
        return new Watermark(
                column,
                follows.equals(stamp.key()),
                delayMs,
                settings.lengthMs(MAX_AHEAD, DEFAULT_MAX_AHEAD_MS),
                settings.lengthMs(MAX_JUMP, DEFAULT_MAX_JUMP_MS));
    }

    private static int columnOf(Name stamp, List<Column> columns, Token place) {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).name().key().equals(stamp.key())
                        && columns.get(index).type() == ColumnType.TIMESTAMP)
                .findAny()
                .orElseThrow(() -> SqlErrors.bad(
                        place,
                        "a WATERMARK is FOR one of the stream's TIMESTAMP columns, and "
                                + SqlErrors.quote(stamp.written()) + " is none"));
    }
}
