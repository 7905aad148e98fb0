package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Holds;
import dev.millrace.sql.plan.AlarmRule;
import org.jspecify.annotations.Nullable;

/** The time that an alarm's holds follow. */
sealed interface HoldClock permits HoldClock.OfLog, HoldClock.OfData {
    /** Stands for a column, where a reading's time is when it was accepted. */
    int ACCEPTED_AT = -1;

    static HoldClock of(AlarmRule.@Nullable Measured measured, Outages outages, WatermarkMoves moves) {
        if (measured == null) {
            return new OfLog(ACCEPTED_AT, 0, outages, new Holds());
        }
        return measured.watermark().followsData()
                ? new OfData(measured.column(), moves)
                : new OfLog(measured.column(), measured.watermark().delayMs(), outages, moves.holds);
    }

    int column();

    default long timeOf(Readings readings, int row) {
        return column() == ACCEPTED_AT ? readings.end() - 1 : readings.batch.column(column()).longs[row];
    }

    /** The instant at which a hold that began then is over. */
    long dueAt(long since, long holdMs);

    /** With the result that ends here, every reading before the returned time has come. */
    long reached(long end);

    /** The end of the first result that is known to reach past this instant. */
    long endThatPasses(long time);

    /** Runs a fixed delay behind the log's clock, stops in its gaps, and waits while its stream's watermark is held. */
    record OfLog(int column, long delayMs, Outages outages, Holds pauses) implements HoldClock {
        @Override
        public long dueAt(long since, long holdMs) {
            return outages.after(since, holdMs);
        }

        @Override
        public long reached(long end) {
            return pauses.clockAt(end) - delayMs;
        }

        @Override
        public long endThatPasses(long time) {
            return pauses.timeThatReaches(time + delayMs + 1);
        }
    }

    /** Moves only with the stream's stamps, so the log's gaps are nothing to it. */
    record OfData(int column, WatermarkMoves moves) implements HoldClock {
        @Override
        public long dueAt(long since, long holdMs) {
            return since + holdMs;
        }

        @Override
        public long reached(long end) {
            return moves.watermarkAt(end);
        }

        @Override
        public long endThatPasses(long time) {
            return moves.timeThatPasses(time);
        }
    }
}
