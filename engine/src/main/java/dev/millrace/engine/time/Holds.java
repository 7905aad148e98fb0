package dev.millrace.engine.time;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One stream's clock: the log's, except that it stands still in each <em>hold</em> while rows that the cluster held up land.
 * The stream's watermark trails this clock. A hold begins at a tick, so hearing of it early changes nothing before that.
 */
public final class Holds {
    /** The clock shows {@code from} until it jumps to {@code until}, which is the end of an epoch in every lane. */
    public record Hold(long from, long until) {}

    /** In order of their starts. Every node has some for each stream, so they take no object each. */
    private final LongArrayList froms = new LongArrayList();

    private final LongArrayList untils = new LongArrayList();

    /** A hold is lengthened by adding it again. Adding an earlier form of it does nothing. */
    public void add(Hold hold) {
        int last = lastBefore(hold.from + 1);
        if (last >= 0 && froms.getLong(last) == hold.from) {
            untils.set(last, Math.max(untils.getLong(last), hold.until));
        } else {
            froms.add(last + 1, hold.from);
            untils.add(last + 1, hold.until);
        }
    }

    /** As {@link #add}, but one that begins within the newest lengthens that. */
    public void addJoining(Hold hold) {
        boolean joins = !froms.isEmpty() && froms.topLong() <= hold.from && hold.from <= lastUntil();
        add(joins ? new Hold(froms.topLong(), hold.until) : hold);
    }

    /** What the clock shows at this time of the log. */
    public long clockAt(long time) {
        int last = time == Long.MAX_VALUE ? -1 : lastBefore(time + 1);
        return last >= 0 && time < untils.getLong(last) ? froms.getLong(last) : time;
    }

    /**
     * A hold that begins at this very time does not count, since it may not have been heard of yet. One that ends at it does, since
     * that is when the timers which it kept waiting run out.
     */
    public boolean isHeldAt(long time) {
        int last = lastBefore(time);
        return last >= 0 && time <= untils.getLong(last);
    }

    /** The first time of the log at which the clock shows this instant or a later one. */
    public long timeThatReaches(long instant) {
        int last = lastBefore(instant);
        return last < 0 ? instant : Math.max(instant, untils.getLong(last));
    }

    /** Of the first hold that begins at or after this time, which there must be. */
    public long nextStart(long time) {
        return froms.getLong(lastBefore(time) + 1);
    }

    /** The end of the newest hold, or 0. */
    public long lastUntil() {
        return untils.isEmpty() ? 0 : untils.topLong();
    }

    public List<Hold> all() {
        return IntStream.range(0, froms.size())
                .mapToObj(at -> new Hold(froms.getLong(at), untils.getLong(at)))
                .toList();
    }

    /** No later question is about a time before this one. */
    public void forgetBefore(long time) {
        for (int at = lastBefore(time); at >= 0; at--) {
            if (untils.getLong(at) < time) {
                froms.removeLong(at);
                untils.removeLong(at);
            }
        }
    }

    /** Joins the oldest holds that ended before this time until few are left. Between them the clock then reads too early. */
    public void joinOldest(long endedBefore, int kept) {
        while (froms.size() > Math.max(1, kept) && untils.getLong(1) < endedBefore) {
            froms.removeLong(1);
            untils.removeLong(0);
        }
    }

    /** The position of the last hold that begins before this time, or -1. */
    private int lastBefore(long time) {
        int found = Arrays.binarySearch(froms.elements(), 0, froms.size(), time);
        return found >= 0 ? found - 1 : -found - 2;
    }
}
