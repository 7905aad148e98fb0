package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A reducer's account of one hand. It merges partials as they come, so that little is left to do after the last. */
final class Reduction {
    /** What has been merged is read again by each later merge, so one waits until it has this many times as much to add. */
    private static final int NEW_BYTES_PER_MERGED = 4;

    private final Hand hand;
    private final Epoch epoch = new Epoch();

    /** What the last merge gave is among them. */
    private List<Hand.Contents> taken = new ArrayList<>();

    private long takenBytes;
    private long mergedBytes;
    private long batchesOffered;
    private long mapChangedAt;
    private boolean isFollowed;
    private boolean isCovered;
    private boolean isMerging;

    Reduction(Hand hand) {
        this.hand = hand;
    }

    /** From the epoch's first tick on, it is told of every batch. */
    void follow() {
        isFollowed = true;
    }

    boolean isFollowed() {
        return isFollowed;
    }

    void expect(BatchRef batch) {
        epoch.expect(batch);
    }

    void offer(LanePartial partial) {
        if (!isCovered) {
            epoch.offer(partial, hand.index());
            batchesOffered += partial.covered().length;
            mapChangedAt = Math.max(mapChangedAt, partial.mapChangedAt());
        }
    }

    /** Whether its epoch has ended with no batch, so that no shard waits for it. */
    boolean isNeedlessAt(long time) {
        return hand.epochEnd() <= time && epoch.expected().isEmpty();
    }

    /** What is to be merged now that the ticks have reached this time. Unless that is nothing, {@link #onMerged} must follow. */
    List<Hand.Contents> takeMerge(long time) {
        if (isMerging || isCovered || !isFollowed || epoch.expected().isEmpty()) {
            return List.of();
        }
        isCovered = hand.epochEnd() <= time
                && batchesOffered >= epoch.expected().size()
                && epoch.settle().isEmpty();
        epoch.drainAccepted(Long.MAX_VALUE, bytes -> {
            taken.add(Codec.of(Hand.Contents.class).decode(bytes));
            takenBytes += bytes.length();
            mergedBytes = Math.max(mergedBytes, bytes.length());
        });
        isMerging = isCovered || takenBytes > (1 + NEW_BYTES_PER_MERGED) * mergedBytes;
        return isMerging ? List.copyOf(taken) : List.of();
    }

    void onMerged(Hand.Contents merged) {
        isMerging = false;
        taken = new ArrayList<>(List.of(merged));
        takenBytes = mergedBytes = merged.byteCount();
    }

    /** Null until all of the epoch has been merged. */
    @Nullable
    LanePartial result() {
        if (!isCovered || isMerging) {
            return null;
        }
        Hand.Contents all = taken.get(0);
        int[] partitions = hand.partitions();
        List<LanePartial.Piece> pieces = IntStream.range(0, partitions.length)
                .mapToObj(
                        at -> new LanePartial.Piece(partitions[at], all.pieces().get(at)))
                .toList();
        return new LanePartial(
                hand.lane(),
                hand.epochEnd(),
                hand.index() == 0 ? keysOf(epoch.expected()) : new long[0],
                keysOf(epoch.lost()),
                false,
                mapChangedAt,
                pieces);
    }

    private static long[] keysOf(List<BatchRef> batches) {
        return batches.stream().mapToLong(BatchRef::key).toArray();
    }

    BitSet lacking() {
        return epoch.lackingPositions(batch -> true);
    }

    long heldBytes() {
        return epoch.heldBytes() + takenBytes;
    }
}
