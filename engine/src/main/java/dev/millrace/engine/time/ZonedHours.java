package dev.millrace.engine.time;

import dev.millrace.sql.plan.ZoneHistory;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Windows that divide a zone's day. One ends whenever the local clock shows an edge, or jumps over one. So an hour that the clocks repeat is
 * two windows, and a shift of 8 hours may have 7 or 9.
 */
final class ZonedHours implements TumblingGrid {
    private final WindowGrid local;
    private final ZoneHistory zone;
    private final long grainMs;
    private final ZoneRules rules;

    /** The edges around the latest instant that was asked about. */
    private long last;

    private long next;

    ZonedHours(WindowGrid local, ZoneHistory zone, long grainMs) {
        this.local = local;
        this.zone = zone;
        this.grainMs = grainMs;
        rules = zone.toRules();
    }

    @Override
    public long slideMs() {
        return local.slideMs();
    }

    @Override
    public long firstEndAfter(long time) {
        moveTo(time);
        return next;
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        moveTo(time);
        return last;
    }

    @Override
    public Panes panes() {
        return new EvenGrid(grainMs, grainMs, 0).panes();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ZonedHours that && local.equals(that.local) && zone.equals(that.zone);
    }

    @Override
    public int hashCode() {
        return 31 * local.hashCode() + zone.id().hashCode();
    }

    /** A clock that goes back lengthens a window by less than a slide. */
    private void moveTo(long time) {
        if (time < last || time >= next) {
            for (next = edgeAfter(time - 2 * slideMs()); next <= time; next = edgeAfter(last)) {
                last = next;
            }
        }
    }

    private long edgeAfter(long time) {
        Instant instant = Instant.ofEpochMilli(time);
        long offsetMs = millisOf(rules.getOffset(instant));
        long localEdge = local.firstEndAfter(time + offsetMs);
        ZoneOffsetTransition shift = rules.nextTransition(instant);
        if (shift == null || localEdge - offsetMs < shift.getInstant().toEpochMilli()) {
            return localEdge - offsetMs;
        }
        long shiftAt = shift.getInstant().toEpochMilli();
        long shown = shiftAt + millisOf(shift.getOffsetAfter());
        return shown >= localEdge || local.lastEndAtOrBefore(shown) == shown ? shiftAt : edgeAfter(shiftAt);
    }

    private static long millisOf(ZoneOffset offset) {
        return TimeUnit.SECONDS.toMillis(offset.getTotalSeconds());
    }
}
