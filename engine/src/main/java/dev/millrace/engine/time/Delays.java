package dev.millrace.engine.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * For each stream, the stretches of the log in which the cluster delayed some of its rows, or the delayed rows landed. They mark windows on
 * {@code accepted_at} as {@link Gaps} do. But they hold no alarm back, since one greedy producer can cause them for as long as it likes.
 */
public final class Delays {
    public record Saved(int streamId, Gap span) {}

    private final Map<Integer, Gaps> byStream = new TreeMap<>();
    /** By stream, and by {@link Landed#at}. No checkpoint has them, so the owner adds them again. */
    private final Map<Integer, NavigableMap<Long, Landed>> landings = new TreeMap<>();

    private long lastEnd = Long.MIN_VALUE;

    /** No later question has an end at or before {@code closedThrough}. */
    public void add(int streamId, Gap span, long closedThrough) {
        Gaps own = byStream.computeIfAbsent(streamId, id -> new Gaps());
        own.passTime(closedThrough);
        own.add(span);
        lastEnd = Math.max(lastEnd, span.to());
    }

    public void add(int streamId, Landed landed, long closedThrough) {
        NavigableMap<Long, Landed> own = landings.computeIfAbsent(streamId, id -> new TreeMap<>());
        own.put(landed.at(), landed);
        Optional.ofNullable(own.floorKey(closedThrough))
                .ifPresent(needed -> own.headMap(needed).clear());
    }

    /** Whether the window holds the whole of each delay that it overlaps, and their rows have landed. */
    public boolean areLandedIn(int streamId, long start, long end) {
        NavigableMap<Long, Landed> own = landings.get(streamId);
        Map.Entry<Long, Landed> last = own == null ? null : own.lowerEntry(end);
        return last != null
                && last.getValue().isClearFrom(start)
                && !overlap(streamId, last.getValue().through(), end);
    }

    /** Forgets those of all other streams. */
    public void keep(IntPredicate streamIds) {
        byStream.keySet().removeIf(streamId -> !streamIds.test(streamId));
        landings.keySet().removeIf(streamId -> !streamIds.test(streamId));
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
