package dev.millrace.engine.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * For each stream, the stretches of the log in which the cluster delayed some of its rows, or the delayed rows landed. They mark windows on
 * {@code accepted_at} as {@link Gaps} do. But they hold no alarm back, since one greedy producer can cause them for as long as it likes.
 */
public final class Delays {
    public record Saved(int streamId, Gap span) {}

    private final Map<Integer, Gaps> byStream = new TreeMap<>();
    private long lastEnd = Long.MIN_VALUE;

    /** No later question has an end at or before {@code closedThrough}. */
    public void add(int streamId, Gap span, long closedThrough) {
        Gaps own = byStream.computeIfAbsent(streamId, id -> new Gaps());
        own.passTime(closedThrough);
        own.add(span);
        lastEnd = Math.max(lastEnd, span.to());
    }

    /** Forgets those of all other streams. */
    public void keep(IntPredicate streamIds) {
        byStream.keySet().removeIf(streamId -> !streamIds.test(streamId));
    }

    /** Cheap. If not, no stream has a delay that overlaps a window with this start. */
    public boolean reachPast(long start) {
        return lastEnd > start;
    }

    public boolean overlap(int streamId, long start, long end) {
        Gaps own = byStream.get(streamId);
        return own != null && own.overlap(start, end);
    }

    /** See {@link Gaps#firstStartFrom}. */
    public long firstStartFrom(int streamId, long time) {
        Gaps own = byStream.get(streamId);
        return own == null ? Long.MAX_VALUE : own.firstStartFrom(time);
    }

    /** For a checkpoint at this time. The log tells the later ones again. */
    public List<Saved> before(long time) {
        List<Saved> begun = new ArrayList<>();
        byStream.forEach((streamId, own) -> {
            own.passTime(time);
            own.before(time).forEach(span -> begun.add(new Saved(streamId, span)));
        });
        return begun;
    }
}
