package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.plan.TimeField;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.plan.ZoneHistory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the tumbling windows that a key such as {@code DATE_TRUNC('hour', ts)} stands for. Each group then lies in one of them. */
final class Periods {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    /** The epoch fell on a Thursday. */
    private static final long FIRST_MONDAY_MS = 4 * DAY_MS;

    private Periods() {}

    /** Null unless the key is the start of a period of the stream's time, and a window can be that long. */
    static @Nullable Cadence of(Expr key, StreamColumns columns) {
        Scalar function = Scalar.calledBy(key);
        if (function != Scalar.DATE_TRUNC && function != Scalar.TRUNC_IN_ZONE && function != Scalar.DATE_BIN) {
            return null;
        }
        List<Expr> arguments = Scalar.argumentsOf((Expr.Call) key);
        int column = arguments.get(0) instanceof Expr.Input time ? time.index() : -1;
        Watermark measured = columns.watermark();
        Watermark clock = measured != null && measured.column() == column ? measured : null;
        if (clock == null && column != columns.declared().size()) {
            return null;
        }
        if (function == Scalar.DATE_BIN) {
            return arguments.get(1) instanceof Expr.LongLiteral stride
                            && arguments.get(2) instanceof Expr.LongLiteral origin
                    ? tumbling(stride.value(), origin.value(), clock, null)
                    : null;
        }
        ZoneHistory zone = function == Scalar.TRUNC_IN_ZONE ? ZoneHistory.fromText(textOf(arguments.get(2))) : null;
        return switch (TimeField.valueOf(textOf(arguments.get(1)))) {
            case SECOND -> tumbling(TimeUnit.SECONDS.toMillis(1), 0, clock, zone);
            case MINUTE -> tumbling(TimeUnit.MINUTES.toMillis(1), 0, clock, zone);
            case HOUR -> tumbling(TimeUnit.HOURS.toMillis(1), 0, clock, zone);
            case DAY -> tumbling(DAY_MS, 0, clock, zone);
            case WEEK -> tumbling(7 * DAY_MS, FIRST_MONDAY_MS, clock, zone);
            case MONTH ->
                new Cadence(Limits.MAX_SIZE_MS, Limits.MAX_SIZE_MS, new Timing(clock, 0, zone).shaped(false, true));
            default -> null;
        };
    }

    /** Where a zone's clocks shift by less than such a short period, its windows and its keys could part. */
    private static @Nullable Cadence tumbling(
            long sizeMs, long origin, @Nullable Watermark clock, @Nullable ZoneHistory zone) {
        return sizeMs < (zone == null ? Limits.MIN_SLIDE_MS : DAY_MS) || sizeMs > Limits.MAX_SIZE_MS
                ? null
                : new Cadence(sizeMs, sizeMs, new Timing(clock, Math.floorMod(origin, sizeMs), zone));
    }

    private static String textOf(Expr literal) {
        return ((Expr.TextLiteral) literal).value();
    }
}
