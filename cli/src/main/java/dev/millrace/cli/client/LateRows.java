package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.output.Terminal;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.OnTime;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.util.Objects;

/** Keeps a file from giving other windows on a cluster than in {@code run}, where only a row with no usable stamp is late. */
final class LateRows {
    private static final String OR_ALLOW =
            ", or give --allow-late to keep such records out of windows on measured time";

    private static final long FAR_FUTURE = Long.MAX_VALUE / 2;

    private final String stream;
    private final Schema schema;
    private final String fitStream;
    private final OnTime onTime;

    LateRows(String stream, Schema schema, OnTime onTime) {
        this.stream = stream;
        this.onTime = onTime;
        this.schema = schema;
        Watermark rule = Objects.requireNonNull(schema.watermark());
        String column = schema.columns().get(rule.column()).name().written();
        fitStream = "a new stream with WATERMARK FOR " + column + " AS " + column;
    }

    void checkLastStamp(long stamp) {
        if (stamp > onTime.through()) {
            throw new CommandFailure("the file's times reach " + Terminal.time(stamp) + ", but " + stream
                    + " takes any after " + Terminal.time(onTime.through())
                    + " as late. Nothing was sent. Check --zone and"
                    + " --epoch, send it to a stream with a longer max_ahead" + OR_ALLOW);
        }
    }

    /**
     * Counts the rows that are late in any order, for want of a usable stamp. If the rows can still be held back, it refuses any that
     * are behind the watermark.
     */
    int expect(EncodedRows rows, boolean mayHoldBack) {
        Stamps stamps = Objects.requireNonNull(Stamps.of(schema, rows));
        int lateAnyway = stamps.countLate(FAR_FUTURE, 0);
        if (mayHoldBack && stamps.countLate(FAR_FUTURE, onTime.from()) > lateAnyway) {
            throw new CommandFailure("the file has records from before " + Terminal.time(onTime.from())
                    + ", where the watermark of " + stream + " stands, so they would be late. They were not sent. Send"
                    + " history oldest first, and one period in one file, to " + fitStream + OR_ALLOW);
        }
        return lateAnyway;
    }

    /** The cluster's own count is the last word, since the watermark may have moved meanwhile. */
    void checkNoneWas(long late, boolean wasSorted) {
        if (late > 0) {
            throw new CommandFailure("windows on measured time lack " + late
                    + " of the records, which were late. "
                    + (wasSorted
                            ? "The watermark passed them while they were being sent: send the file"
                            : "A pipe is not sorted: save it as a file, and send that")
                    + " to " + fitStream + OR_ALLOW);
        }
    }
}
