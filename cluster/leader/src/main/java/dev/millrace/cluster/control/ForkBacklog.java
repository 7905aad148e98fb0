package dev.millrace.cluster.control;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The rows of one stream that its queries have yet to read. It is <em>full</em> when they are more than the queries read in five seconds.
 * A backlog that is being worked off, as after a fault or a split, may be full for as long as it likes. One that stays full and grows
 * is bounded at that size, until the stream has stopped reaching the bound.
 */
final class ForkBacklog {
    /** Between samples. */
    static final long GAP_MS = 500;

    /** A fork that keeps up lags by an epoch or two. */
    static final long USUAL_LAG_MS = 2000;

    /** A new fork may be so late, and lose more ground while its code is cold. */
    private static final long NEW_FORKS_LAG_MS = 10_000;

    /** The pace of reading is measured over so long, and a backlog must have been full, or not full, for so long. */
    private static final long SPAN_MS = 10_000;

    /** Queries that have got no further for so long wait for something else than cores, and fewer rows would not help them. */
    private static final long STUCK_MS = 60_000;

    /** The stream's next offset at some time, and the time through which its queries had then read. */
    private record Sample(long offset, long readThrough, boolean isAtBound) {}

    private final NavigableMap<Long, Sample> trail = new TreeMap<>();
    private long fullAt;
    private long roomAt;
    private long movedAt;
    private long fullOffset;
    private long bound;
    private boolean losesGround;
    private boolean hasMovedWhileFull;

    ForkBacklog(long time) {
        fullAt = roomAt = movedAt = time;
    }

    void add(long time, long nextOffset, long readThrough) {
        Map.Entry<Long, Sample> last = trail.lastEntry();
        trail.put(time, new Sample(nextOffset, readThrough, nextOffset >= bound));
        boolean hasMoved = last != null && readThrough > last.getValue().readThrough();
        movedAt = hasMoved ? time : movedAt;
        long rowsRead = rowsReadSince(time - SPAN_MS);
        long newFullOffset = offsetAt(readThrough) + Math.max(1, rowsRead / 2);
        // A stream that stands at its bound has room again as soon as that is raised.
        if (lagMs() > USUAL_LAG_MS
                && nextOffset >= Math.min(newFullOffset, losesGround ? fullOffset : Long.MAX_VALUE)) {
            hasMovedWhileFull |= hasMoved;
            fullAt = time;
        } else {
            hasMovedWhileFull &= losesGround;
            roomAt = time;
        }
        losesGround = losesGround
                ? time - fullAt < SPAN_MS || wantsMore(time)
                : time - roomAt >= SPAN_MS && lagMs() > NEW_FORKS_LAG_MS && hasGrown(time);
        fullOffset = newFullOffset;
        // Else all the room would be filled at once, and the forks would have one huge step and then nothing to do.
        bound = Math.min(fullOffset, nextOffset + Math.max(1, 2 * rowsRead * GAP_MS / SPAN_MS));
        Long oldestNeeded =
                trail.floorKey(Math.min(readThrough, sampleAt(time - SPAN_MS).readThrough()) - SPAN_MS);
        if (oldestNeeded != null) {
            trail.headMap(oldestNeeded).clear();
        }
    }

    /** Whether it grows, or would if the stream were not bounded. */
    boolean losesGround() {
        return losesGround;
    }

    /** The offset from which the stream is to take no rows. */
    long bound() {
        boolean helps = hasMovedWhileFull && trail.lastKey() - movedAt < STUCK_MS;
        return losesGround && helps ? bound : Long.MAX_VALUE;
    }

    /** Of the log, that the queries have yet to read. */
    long lagMs() {
        return trail.lastKey() - trail.lastEntry().getValue().readThrough();
    }

    /** The bound rises at twice the pace of reading, so a stream that gets all it wants stands there half of the time at most. */
    private boolean wantsMore(long time) {
        Collection<Sample> recent = trail.tailMap(time - SPAN_MS, false).values();
        return 4 * recent.stream().filter(Sample::isAtBound).count() > 3L * recent.size();
    }

    private boolean hasGrown(long time) {
        return unreadAt(time) > unreadAt(time - SPAN_MS / 2) && unreadAt(time - SPAN_MS / 2) > unreadAt(time - SPAN_MS);
    }

    private long unreadAt(long time) {
        Sample then = sampleAt(time);
        return then.offset() - offsetAt(then.readThrough());
    }

    /** A new fork reads again what its parent had read, so the steps back are left out. */
    private long rowsReadSince(long time) {
        long rows = 0;
        long before = offsetAt(sampleAt(time).readThrough());
        for (Sample sample : trail.tailMap(time, false).values()) {
            long offset = offsetAt(sample.readThrough());
            rows += Math.max(0, offset - before);
            before = offset;
        }
        return rows;
    }

    private Sample sampleAt(long time) {
        return Objects.requireNonNullElse(trail.floorEntry(time), trail.firstEntry())
                .getValue();
    }

    /** Before the trail begins, as for a new leader, rows are taken to have come as quickly as in its first span. */
    private long offsetAt(long time) {
        Map.Entry<Long, Sample> first = trail.firstEntry();
        if (time >= first.getKey()) {
            return sampleAt(time).offset();
        }
        long spanMs = Math.min(SPAN_MS, trail.lastKey() - first.getKey());
        long rows =
                sampleAt(first.getKey() + spanMs).offset() - first.getValue().offset();
        return first.getValue().offset() - (long) ((double) rows * (first.getKey() - time) / Math.max(1, spanMs));
    }
}
