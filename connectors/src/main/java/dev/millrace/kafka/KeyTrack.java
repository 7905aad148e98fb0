package dev.millrace.kafka;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/** One key's messages in one partition. It keeps only the first and the last, unless the key has been elsewhere between them. */
final class KeyTrack {
    private static final long BYTES = 64;
    private static final long BYTES_A_MESSAGE = 32;

    /** Of each message whose time is less than all the later ones'. */
    private record Detail(LongArrayFIFOQueue offsets, LongArrayFIFOQueue times) {}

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
    void add(long offset, long time) {
        if (offset <= lastOffset) {
            return;
        } else if (isPassed()) {
            firstOffset = offset;
            firstTime = time;
        }
        lastOffset = offset;
        lastTime = time;
        if (detail != null) {
            dropPassed(detail);
            while (!detail.times.isEmpty() && detail.times.lastLong() >= time) {
                detail.offsets.dequeueLastLong();
                detail.times.dequeueLastLong();
            }
            detail.offsets.enqueue(offset);
            detail.times.enqueue(time);
        }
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
        return BYTES + (detail == null ? 0 : 3 * BYTES + BYTES_A_MESSAGE * detail.times.size());
    }

    private void dropPassed(Detail messages) {
        while (!messages.offsets.isEmpty() && messages.offsets.firstLong() < feed.passedUpTo()) {
            messages.offsets.dequeueLong();
            messages.times.dequeueLong();
        }
    }
}
