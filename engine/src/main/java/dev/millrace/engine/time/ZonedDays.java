package dev.millrace.engine.time;

import dev.millrace.sql.plan.ZoneHistory;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Windows that are even in a zone's local time, so a day has 23 or 25 hours when the clocks change. An edge falls at
 * the first instant when the local time has reached it, also where the clocks skip or repeat that time.
 */
final class ZonedDays implements WindowGrid {
    private static final long SECOND_MS = 1000;

    private final WindowGrid local;
    private final ZoneHistory zone;
    private final long grainMs;
    private final ZoneRules rules;
    private final Edges starts;
    private final Edges ends;

    ZonedDays(WindowGrid local, ZoneHistory zone, long grainMs) {
        this.grainMs = grainMs;
        this.local = local;
        this.zone = zone;
        rules = zone.toRules();
        starts = new Edges(local::firstStartAfter, local::lastStartAtOrBefore);
        ends = new Edges(local::firstEndAfter, local::lastEndAtOrBefore);
    }

    @Override
    public long firstEndAfter(long time) {
        return ends.around(time).next;
    }

    @Override
    public long startOf(long end) {
        return ends.around(end - 1).sizeBeforeNext;
    }

    @Override
    public long firstStartAfter(long time) {
        return starts.around(time).next;
    }

    @Override
    public long lastStartAtOrBefore(long time) {
        return starts.around(time).last;
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return ends.around(time).last;
    }

    @Override
    public long slideMs() {
        return local.slideMs();
    }

    @Override
    public long sizeMs() {
        return local.sizeMs();
    }

    /** Panes of the grain, usually an hour, spare the fold any knowledge of zones. */
    @Override
    public Panes panes() {

        return new EvenGrid(grainMs, grainMs, 0).panes();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ZonedDays that && local.equals(that.local) && zone.equals(that.zone);
    }

    @Override
    public int hashCode() {
        return 31 * local.hashCode() + zone.id().hashCode();
    }

    private long instantOf(long localMs) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(Math.floorDiv(localMs, SECOND_MS), 0, ZoneOffset.UTC);
        ZoneOffsetTransition shift = rules.getTransition(time);
        return shift != null && shift.isGap()
                ? shift.toEpochSecond() * SECOND_MS
                : localMs - rules.getOffset(time).getTotalSeconds() * SECOND_MS;
    }

    /** The two edges of one kind around the latest instant that was asked about. The next is seldom outside them. */
    private final class Edges {
        private final LongUnaryOperator localEdgeAfter;
        private final LongUnaryOperator localEdgeAtOrBefore;
        long last;
        long next;
        long sizeBeforeNext;

        Edges(LongUnaryOperator localEdgeAfter, LongUnaryOperator localEdgeAtOrBefore) {
            this.localEdgeAtOrBefore = localEdgeAtOrBefore;
            this.localEdgeAfter = localEdgeAfter;
        }

        Edges around(long time) {
            if (time < last || time >= next) {
                long offsetMs = rules.getOffset(Instant.ofEpochMilli(time)).getTotalSeconds() * SECOND_MS;
                long edge = localEdgeAfter.applyAsLong(time + offsetMs);
                while (instantOf(edge) <= time) {
                    edge = localEdgeAfter.applyAsLong(edge);
                }
                last = instantOf(localEdgeAtOrBefore.applyAsLong(edge - 1));
                next = instantOf(edge);
                sizeBeforeNext = instantOf(local.startOf(edge));
            }
            return this;
        }
    }
}
