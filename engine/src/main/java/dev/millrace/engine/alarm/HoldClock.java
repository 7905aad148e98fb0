package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.AlarmRule;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The time that an alarm's holds follow. */
public sealed interface HoldClock permits HoldClock.OfLog, HoldClock.OfData {
    /** Stands for a column, where a reading's time is when it was accepted. */
    int ACCEPTED_AT = -1;

    static HoldClock of(AlarmRule.@Nullable Measured measured, Surroundings log, WatermarkMoves moves, long startsAt) {
        long aheadMs = measured == null ? 0 : measured.watermark().maxAheadMs();
        Stretches losses = (time, end) -> moves.losses.overlap(Math.max(startsAt, time - aheadMs), end);
        if (measured == null) {
            return new OfLog(ACCEPTED_AT, 0, log, new Holds(), losses);
        }
        return measured.watermark().followsData()
                ? new OfData(measured.column(), measured.watermark(), log, moves, losses)
                : new OfLog(measured.column(), measured.watermark().delayMs(), log, moves.holds, losses);
    }

    int column();

    default long timeOf(Readings readings, int row) {
        return column() == ACCEPTED_AT ? readings.end() - 1 : readings.batch.column(column()).longs[row];
    }

    /** The instant at which a hold that began then is over. */
    long dueAt(long since, long holdMs);

    /** With the result that ends here, every reading before the returned time has come. */
    long reached(long end);

    /** The last instant that has been reached. A watermark that has yet to move is at 0. */
    default long lastPassed(long end) {
        return (log().rules().appliesToClose(Level3.AN_UNMOVED_WATERMARK_IS_AT_ZERO, end)
                        ? Math.max(0, reached(end))
                        : reached(end))
                - 1;
    }

    /** The time of a change that a table makes in the result that ends here. The data may be any distance behind the log's clock. */
    default long presentAt(long end) {
        return log().rules().appliesToClose(Level8.TABLE_CHANGES_TAKE_THE_DATAS_TIME, end)
                ? dataReached(end).orElse(end - 1)
                : end - 1;
    }

    /** The end of the first result that is known to reach past this instant. */
    long endThatPasses(long time);

    /** In the result that ends here, a later stamp than this is not believed. */
    long horizon(long end);

    Surroundings log();

    Stretches losses();

    /** Whether a reading with a later time than this may have been lost, before the result that ends here. */
    default boolean mayLackReadingsAfter(long time, long end) {
        return losses().overlap(time, end);
    }

    /** The newest believed stamp, if a stamp can be any distance ahead of it and still count. */
    default OptionalLong dataReached(long end) {
        return OptionalLong.empty();
    }

    /** The stamps that count as they come, in the result that ends here, are those through this one. */
    default long believedThrough(long end) {
        return log().rules().appliesToClose(Level3.STAMPS_PAST_THE_HORIZON_WAIT, end) ? horizon(end) : Long.MAX_VALUE;
    }

    /** Whether the result that ends here says so if it skips a reading that came out of order, and could have changed its key. */
    default boolean tellsOfSkippedReadings(long end) {
        return column() != ACCEPTED_AT && log().rules().appliesToClose(Level7.SKIPPED_READINGS_ARE_TOLD, end);
    }

    /** Whether a key's newest stamp must have come from a wrong clock, so that it gives way to a believable one. */
    default boolean yieldsTo(long newest, long stamp, long end) {
        long believed = believedThrough(end);
        return stamp <= believed && believed < newest;
    }

    /**
     * Runs a fixed delay behind the log's clock, and waits while its stream's watermark is held. The log's gaps count for no time
     * between two arrivals. Between two stamps they do, since the readings of a gap are held up and not lost.
     */
    record OfLog(int column, long delayMs, Surroundings log, Holds pauses, Stretches losses) implements HoldClock {
        @Override
        public long dueAt(long since, long holdMs) {
            return log.outages()
                    .after(
                            since,
                            holdMs,
                            column == ACCEPTED_AT
                                    ? Long.MAX_VALUE
                                    : log.rules().time(Level3.COUNTDOWNS_ON_STAMPS_IGNORE_OUTAGES));
        }

        @Override
        public long horizon(long end) {
            return end + delayMs;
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
    record OfData(int column, Watermark rule, Surroundings log, WatermarkMoves moves, Stretches losses)
            implements HoldClock {
        @Override
        public long horizon(long end) {
            long believed =
                    Math.max(0, reached(end)) + rule.delayMs() + Math.min(StampSummary.NEAR_MS, rule.maxJumpMs());
            return Math.min(believed, end + rule.delayMs());
        }

        @Override
        public OptionalLong dataReached(long end) {
            return reached(end) > 0 ? OptionalLong.of(reached(end) + rule.delayMs()) : OptionalLong.empty();
        }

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
