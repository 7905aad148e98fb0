package dev.millrace.kafka;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/** One key's messages in one partition. It keeps only the first and the last, unless the key has been elsewhere between them. */
final class KeyTrack {
    private static final long BYTES = 64;
    static final long DETAIL_BYTES = 3 * BYTES;
    private static final long BYTES_A_MESSAGE = 32;

    /** Of each message whose time is less than all the later ones'. */
    private record Detail(LongArrayFIFOQueue offsets, LongArrayFIFOQueue times) {
        /** From that offset on it takes only one, which has the least time of all the rest. */
        boolean append(long offset, long time, long keptUpTo) {
            boolean isTaken = offsets.isEmpty() || offsets.lastLong() < keptUpTo;
            if (isTaken) {
                offsets.enqueue(offset);
                times.enqueue(time);
            }
            return isTaken;
        }
    }

    final PartitionFeed feed;

    /** The key's in another partition. */
    final @Nullable KeyTrack other;

    private long firstOffset;
    private long firstTime;
    private long lastOffset = -1;
    private long lastTime;
    private @Nullable Detail detail;

    KeyTrack(PartitionFeed feed, @Nullable KeyTrack other) {
        this.feed = feed;
        this.other = other;
    }

    /** One that it has had already changes nothing. */
    void add(long offset, long time, long keptUpTo) {
        if (offset <= lastOffset) {
            return;
        } else if (isPassed()) {
            firstOffset = offset;
            firstTime = time;
        }
        if (detail != null && !hasRunOutOfDetail()) {
            dropPassed(detail);
            while (!detail.times.isEmpty() && detail.times.lastLong() >= time) {
                detail.offsets.dequeueLastLong();
                detail.times.dequeueLastLong();
            }
            detail.append(offset, time, keptUpTo);
        }
        lastOffset = offset;
        lastTime = time;
    }

    void cutDetail(long keptUpTo) {
        boolean isCut = false;
        while (!isCut && detail != null && !detail.offsets.isEmpty()) {
            isCut = detail.append(detail.offsets.dequeueLastLong(), detail.times.dequeueLastLong(), keptUpTo);
        }
    }

    /** Whether it has messages left, but none of those whose detail was kept. */
    boolean hasRunOutOfDetail() {
        return detail != null
                && !isPassed()
                && (detail.offsets.isEmpty() || detail.offsets.lastLong() < feed.passedUpTo());
    }

    /** One that waits to be read again in detail has no last message yet, but is needed. */
    boolean isNeededBefore(long offset) {
        return firstOffset < offset && (!isPassed() || lastOffset < 0);
    }

    /** Over how many offsets that have not been passed it extends. */
    long reach(long keptUpTo) {
        return Math.min(keptUpTo, Math.max(firstOffset, lastOffset) + 1) - feed.passedUpTo();
    }

    boolean isPassed() {
        return lastOffset < feed.passedUpTo();
    }

    /** Whether it must keep each message, to show which are before the other's. */
    boolean lacksDetailBeside(KeyTrack rival) {
        return detail == null
                && !isPassed()
                && !rival.isPassed()
                && firstTime < rival.lastTime
                && rival.firstTime < lastTime;
    }

    /** Gives the offset from which its messages must be added again. */
    long startInDetail() {
        detail = new Detail(new LongArrayFIFOQueue(), new LongArrayFIFOQueue());
        lastOffset = -1;
        return firstOffset;
    }

    /** Of two that are not passed. Where a key's own times contradict each other, neither is. */
    boolean isBefore(KeyTrack rival) {
        if (detail != null && rival.detail != null) {
            dropPassed(detail);
            rival.dropPassed(rival.detail);
            return detail.times.firstLong() < rival.detail.times.firstLong();
        }
        return firstTime <= rival.firstTime
                && lastTime <= rival.lastTime
                && (firstTime < rival.firstTime || lastTime < rival.lastTime);
    }

    long bytes() {
        return BYTES + (detail == null ? 0 : DETAIL_BYTES + BYTES_A_MESSAGE * detail.times.size());
    }

    private void dropPassed(Detail messages) {
        while (!messages.offsets.isEmpty() && messages.offsets.firstLong() < feed.passedUpTo()) {
            messages.offsets.dequeueLong();
            messages.times.dequeueLong();
        }
    }
}
