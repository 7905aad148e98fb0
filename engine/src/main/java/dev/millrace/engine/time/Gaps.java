package dev.millrace.engine.time;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The gaps that can still touch a window. Windows close in order, so of those that have begun only the last matters. */
public final class Gaps implements Stretches {
    private final NavigableMap<Long, Gap> byStart = new TreeMap<>();

    private long lastEnd = Long.MIN_VALUE;
    private LongPredicate isSpared = queryId -> false;
    private @Nullable Gaps ofTheSpared;

    /** The queries that pass the test have the other gaps in place of these. */
    public void spare(LongPredicate queryIds, Gaps instead) {
        isSpared = queryIds;
        ofTheSpared = instead;
    }

    public Gaps of(long queryId) {
        return ofTheSpared != null && isSpared.test(queryId) ? ofTheSpared : this;
    }

    /** A gap may be added again. Those that overlap become one. */
    public void add(Gap gap) {
        Gap whole = gap;
        while (overlap(whole.from(), whole.to())) {
            Gap other = Objects.requireNonNull(byStart.remove(byStart.lowerKey(whole.to())));
            whole = new Gap(Math.min(whole.from(), other.from()), Math.max(whole.to(), other.to()));
        }
        byStart.put(whole.from(), whole);
        lastEnd = Math.max(lastEnd, whole.to());
    }

    @Override
    public boolean overlap(long start, long end) {
        Map.Entry<Long, Gap> latest = start >= lastEnd ? null : byStart.lowerEntry(end);
        return latest != null && latest.getValue().to() > start;
    }

    /** The start of the first gap that begins at or after this time, or {@link Long#MAX_VALUE}. */
    public long firstStartFrom(long time) {
        return Objects.requireNonNullElse(byStart.ceilingKey(time), Long.MAX_VALUE);
    }

    /** Where the last gap that began before this time ends. There is one. */
    public long endOfLastBefore(long time) {
        return Objects.requireNonNull(byStart.lowerEntry(time)).getValue().to();
    }

    /** No later question has an end at or before this time. */
    public void passTime(long time) {
        Long latest = byStart.lowerKey(time);
        if (latest != null) {
            byStart.headMap(latest, false).clear();
        }
    }

    /** Those that began before this time, for a checkpoint. The log tells the later ones again. */
    public List<Gap> before(long time) {
        return List.copyOf(byStart.headMap(time, false).values());
    }
}
