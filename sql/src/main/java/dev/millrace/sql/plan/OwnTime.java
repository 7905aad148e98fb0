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
    /** They are the changes of an alarm on measured time. Each key's come in the order of their times. */
    OF_CHANGES,
    /** They are records of a stream with a watermark, in any order. */
    OF_RECORDS;

    /** Of a plan on this stream. The supplier is asked only if the stream is derived, and gives that of its inputs. */
    public static OwnTime of(QueryPlan plan, Schema stream, Supplier<OwnTime> ofInputs) {
        if (!Cadence.of(plan).isOfRecords()) {
            return NONE;
        } else if (stream.isDerived()) {
            return ofInputs.get();
        } else if (plan instanceof QueryPlan.Alarm alarm) {
            return alarm.rule().measured() == null ? NONE : OF_CHANGES;
        }
        return stream.watermark() == null || RowScope.of(plan.filter()) == RowScope.LATE ? NONE : OF_RECORDS;
    }

    /** Of the rows of all these together. */
    public static OwnTime ofAll(Stream<OwnTime> inputs) {
        return inputs.max(Comparator.naturalOrder()).orElse(NONE);
    }
}
