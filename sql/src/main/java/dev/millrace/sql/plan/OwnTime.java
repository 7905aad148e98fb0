package dev.millrace.sql.plan;

import dev.millrace.records.Schema;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Whether a query's rows have a measured time that the ends of its windows do not follow. An alert and an alarm on records give each row
 * when its record arrives, so a window over them would go by arrival.
 */
public enum OwnTime {
    NONE,
    /** They come from windows on a stream's measured time, and no longer say when in its window a reading was taken. */
    OF_WINDOWS,
    /** They are records in windows of {@link #STEP_MS}, as DISTINCT and LAG give them. Each ends just after its records' stamps. */
    OF_SORTED_RECORDS,
    /** They are the changes of an alarm on measured time. Each key's come in the order of their times. */
    OF_CHANGES,
    /** They are records of a stream with a watermark, in any order. */
    OF_RECORDS;

    /** Records that are given one by one go in windows of this length, which is an epoch of the lane that takes them. */
    public static final long STEP_MS = 200;

    /** Whether their windows are instants of arrival. */
    public boolean goesByArrival() {
        return this == OF_CHANGES || this == OF_RECORDS;
    }

    /** Of a plan on this stream. The supplier is asked only if the stream is derived, and gives that of its inputs. */
    public static OwnTime of(QueryPlan plan, Schema stream, Supplier<OwnTime> ofInputs) {
        if (!Cadence.of(plan).isOfRecords()) {
            OwnTime below = stream.isDerived()
                    ? ofInputs.get()
                    : Timing.of(plan).watermark() == null ? NONE : OF_SORTED_RECORDS;
            if (below == OF_SORTED_RECORDS) {
                return givesSortedRecords(plan) ? below : OF_WINDOWS;
            }
            return below == OF_WINDOWS ? below : NONE;
        } else if (stream.isDerived()) {
            return ofInputs.get();
        } else if (plan instanceof QueryPlan.Alarm alarm) {
            return alarm.rule().measured() == null ? NONE : OF_CHANGES;
        }
        return stream.watermark() == null || RowScope.of(plan.filter()) == RowScope.LATE ? NONE : OF_RECORDS;
    }

    private static boolean givesSortedRecords(QueryPlan plan) {
        return plan instanceof QueryPlan.Sequence
                || (plan instanceof QueryPlan.Windowed windowed
                        && windowed.sizeMs() == STEP_MS
                        && windowed.timing().watermark() != null
                        && windowed.aggregates().isEmpty());
    }

    /** Of the rows of all these together. */
    public static OwnTime ofAll(Stream<OwnTime> inputs) {
        return inputs.max(Comparator.naturalOrder()).orElse(NONE);
    }
}
