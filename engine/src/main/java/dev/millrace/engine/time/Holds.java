package dev.millrace.engine.time;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One stream's clock: the log's, except that it stands still in each <em>hold</em> while rows that the cluster held up land.
 * The stream's watermark trails this clock. A hold begins at a tick, so hearing of it early changes nothing before that.
 */
public final class Holds {
    /** The clock shows {@code from} until it jumps to {@code until}, which is the end of an epoch in every lane. */
    public record Hold(long from, long until) {}

    private final NavigableMap<Long, Long> untilByFrom = new TreeMap<>();

    /** A hold is lengthened by adding it again. Adding an earlier form of it does nothing. */
    public void add(Hold hold) {
        untilByFrom.merge(hold.from, hold.until, Math::max);
    }

    /** What the clock shows at this time of the log. */
    public long clockAt(long time) {
        Map.Entry<Long, Long> hold = untilByFrom.floorEntry(time);
        return hold != null && time < hold.getValue() ? hold.getKey() : time;
    }

    /**
     * A hold that begins at this very time does not count, since it may not have been heard of yet. One that ends at it does, since
     * that is when the timers which it kept waiting run out.
     */
    public boolean isHeldAt(long time) {
        Map.Entry<Long, Long> hold = untilByFrom.lowerEntry(time);
        return hold != null && time <= hold.getValue();
    }

    /** The first time of the log at which the clock shows this instant or a later one. */
    public long timeThatReaches(long instant) {
        Map.Entry<Long, Long> hold = untilByFrom.lowerEntry(instant);
        return hold == null ? instant : Math.max(instant, hold.getValue());
    }

    /** Of the first hold that begins at or after this time, which there must be. */
    public long nextStart(long time) {
        return Objects.requireNonNull(untilByFrom.ceilingKey(time));
    }

    /** The end of the newest hold, or 0. */
    public long lastUntil() {
        return untilByFrom.isEmpty() ? 0 : untilByFrom.lastEntry().getValue();
    }

    public List<Hold> all() {
        return untilByFrom.entrySet().stream()
                .map(hold -> new Hold(hold.getKey(), hold.getValue()))
                .toList();
    }

    /** No later question is about a time before this one. */
    public void forgetBefore(long time) {
        untilByFrom.headMap(time, false).values().removeIf(until -> until < time);
    }

    /** Joins the oldest holds that ended before this time until few are left. Between them the clock then reads too early. */
    public void joinOldest(long endedBefore, int kept) {
        while (untilByFrom.size() > kept) {
            Map.Entry<Long, Long> second = untilByFrom.higherEntry(untilByFrom.firstKey());
            if (second == null || second.getValue() >= endedBefore) {
                return;
            }
            untilByFrom.remove(second.getKey());
            untilByFrom.put(untilByFrom.firstKey(), second.getValue());
        }
    }
}
