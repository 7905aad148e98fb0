package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The epochs that a replica has yet to close. Partials are taken here even before it has state to merge them into. One that finds no
 * room is dropped, and its batches are rerun when their turn comes.
 */
final class Inbox {
    /** A replica this far behind will take another's checkpoint, or rerun from the log. */
    private static final int MOST_EPOCHS = 1000;

    /** A replica that is behind fills up with live partials that it cannot use yet. Epochs this near its first have room beyond those. */
    private static final long NEAR_MS = 2000;

    /** What a row may add to one query's partial, to judge how much a fork may ask for at once. */
    private static final long BYTES_PER_ROW = 64;

    /** Some seconds of an alert's, so that a turn gains on the present however long the wait for it. */
    private static final int MOST_EPOCHS_IN_TURN = 400;

    /** A turn that brings nothing for this long goes to another fork. */
    private static final long LONGEST_IDLE_TURN_MS = 3000;

    /** A turn allows for so many times what the last one brought, and is at most so many times as long. */
    private static final int MARGIN = 4;

    /** For each batch that a backfill expects. Other shards read only a few seconds ahead. */
    private static final long BYTES_PER_BATCH = 200;

    private final ShardId shard;
    private final ClusterView view;
    private final MemoryAccount memory;
    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding holding;
    private final ByteQuota.Claim turn;
    private final TreeMap<Long, Epoch> epochsByEnd = new TreeMap<>();

    /** What each epoch held when it was last counted. Settling one only frees bytes. */
    private final Long2LongMap charged = new Long2LongOpenHashMap();

    /** From folders that know of a split or a stop that this node has yet to hear of. */
    private final List<LanePartial> early = new ArrayList<>();

    private long bytesPerBatch;
    private long closedThrough;
    private long wantedAfter;
    private long wantedUntil = Long.MAX_VALUE;
    private int queryCount = 1;
    private long turnThrough;
    private long turnUsedAt;
    private long awaitedTurnBytes;
    /** The most that the last turn could have brought, and what has been merged since it began. */
    private long turnMostBytes;

    private long turnMergedBytes;
    /** Of the most that they could. Turns that allowed for the worst could be a tick each, and never gain on the present. */
    private double expectedShare = 1;

    Inbox(ShardId shard, ClusterView view, MemoryAccount memory, ByteQuota pulls) {
        this.shard = shard;
        this.view = view;
        this.memory = memory;
        share = memory.share(MemoryUse.INBOXES);
        holding = share.newHolding();
        turn = pulls.newClaim();
    }

    void offer(LanePartial partial) {
        long end = partial.epochEnd();
        int bytes = partial.pieceOf(shard.partition()).length();
        if (!wants(end) || !hasRoom(end, bytes) || isVoid(partial)) {
            return;
        }
        if (partial.mapChangedAt() > view.time()) {
            if (early.size() < MOST_EPOCHS && !share.isFull()) {
                early.add(partial);
                charge(bytes);
            }
            return;
        }
        if (end <= turnThrough) {
            turnUsedAt = view.time();
        }
        Epoch epoch = epoch(end);
        // Spares wait until together they complete the epoch, and a large epoch must never have to exist whole.
        boolean takeNow = partial.spare() && epoch.heldBytes() + bytes > memory.pieceBytes();
        epoch.offer(takeNow ? partial.asFirstRun() : partial, shard.partition());
        recount(end, epoch);
    }

    void onTick() {
        bytesPerBatch = view.backfills().of(shard) == null ? 0 : BYTES_PER_BATCH;
        if (!early.isEmpty()) {
            List<LanePartial> waiting = List.copyOf(early);
            early.clear();
            waiting.forEach(
                    partial -> charge(-partial.pieceOf(shard.partition()).length()));
            waiting.forEach(this::offer);
        }
        if (turn.isHeld()
                && view.time() - turnUsedAt > LONGEST_IDLE_TURN_MS
                && closedThrough < turnThrough
                && !isBulky()) {
            // What it brought may have been dropped for want of room. Only a backfill cannot afford to begin again.
            expectedShare = view.backfills().of(shard) == null ? 1 : expectedShare;
            turn.release();
        }
    }

    /** Whether to ask for what the epoch with this end lacks. For a fork, that takes a turn, which this tries to get. */
    boolean takes(long end) {
        return hasRoom(end, 0) && (!shard.isForked() || ((turn.isHeld() || beginTurn(end)) && end <= turnThrough));
    }

    /** The turn lasts until the results are out, since all that it brought is in memory until then. */
    void onResultsThrough(long time) {
        if (time >= turnThrough) {
            if (turn.isHeld() && turnMostBytes > 0) {
                expectedShare = Math.min(
                        1, Math.max(expectedShare / MARGIN, (double) MARGIN * turnMergedBytes / turnMostBytes));
            }
            turn.release();
        }
    }

    /** The backfills that are under way divide an eighth of the share. */
    boolean mayReadAhead() {
        return bytesPerBatch == 0 || holding.bytes() * view.backfills().all().size() < share.limitBytes() / 8;
    }

    /** Whether the first epoch holds so much that it should be merged before it is complete. */
    boolean isBulky() {
        return !epochsByEnd.isEmpty()
                && epochsByEnd.firstEntry().getValue().heldBytes() > memory.pieceBytes()
                && (!shard.isForked() || turn.isHeld());
    }

    /** Only epochs with an instant from the first time and before the second can matter to so many queries. */
    void narrow(long from, long until, int queries) {
        wantedAfter = from;
        wantedUntil = until;
        queryCount = Math.max(1, queries);
        forget(epochsByEnd.headMap(from, true));
        if (until != Long.MAX_VALUE) {
            forget(epochsByEnd.tailMap(shard.lane().epochEnd(until - 1), false));
        }
    }

    void expect(BatchRef batch) {
        long end = shard.lane().epochEnd(batch.acceptedAt());
        if (wants(end)) {
            Epoch epoch = epoch(end);
            epoch.expect(batch);
            if (view.losses().batchesOf(shard).contains(batch.key())) {
                epoch.writeOff(batch);
                recount(end, epoch);
            } else if (bytesPerBatch > 0) {
                recount(end, epoch);
            }
        }
    }

    /**
     * Goes on without the batches that the log has named. With {@code doubtsPartials}, any of those may be void, so all are asked for again.
     *
     * @return false if some records of those batches have been merged already
     */
    boolean onLossNamed(boolean doubtsPartials) {
        LongSet named = view.losses().batchesOf(shard);
        early.forEach(partial -> charge(-partial.pieceOf(shard.partition()).length()));
        early.clear();
        boolean isSound = true;
        for (Map.Entry<Long, Epoch> entry : epochsByEnd.entrySet()) {
            Epoch epoch = entry.getValue();
            if (doubtsPartials) {
                epoch.dropPartials();
            }
            for (BatchRef batch : epoch.expected()) {
                isSound &= !named.contains(batch.key()) || epoch.writeOff(batch);
            }
            recount(entry.getKey(), epoch);
        }
        return isSound;
    }

    void expectNothingFor(Gap missingLog) {
        long end = shard.lane().epochEnd(missingLog.from());
        if (wants(end)) {
            epoch(end).expectNothingFor(missingLog);
        }
    }

    /** By end, oldest first. */
    NavigableMap<Long, Epoch> epochs() {
        return epochsByEnd;
    }

    /** See {@link Epoch#drainAccepted}. The bytes are no longer charged here. */
    void drain(long end, long nextTickIndex, Consumer<Bytes> merge) {
        Epoch epoch = epoch(end);
        long before = epoch.heldBytes();
        epoch.drainAccepted(nextTickIndex, merge);
        turnMergedBytes += before - epoch.heldBytes();
        recount(end, epoch);
    }

    /** See {@link Epoch#handOverParts}. Another fork may have its turn, since it asks for nothing meanwhile. */
    List<BatchRef> handOverParts(long end) {
        List<BatchRef> batches = epoch(end).handOverParts();
        recount(end, epoch(end));
        turn.release();
        return batches;
    }

    void closeThrough(long time) {
        closedThrough = time;
        forget(epochsByEnd.headMap(time, true));
    }

    /** For a new run of the shard: the partials that the old one has not touched, and nothing of its ticks. */
    void reopen() {
        epochsByEnd.replaceAll((end, epoch) -> epoch.reopened());
        closedThrough = 0;
        turn.release();
    }

    void discard() {
        closedThrough = Long.MAX_VALUE;
        epochsByEnd.clear();
        early.clear();
        charged.clear();
        holding.resize(0);
        turn.release();
    }

    private boolean isVoid(LanePartial partial) {
        NamedLosses losses = view.losses();
        return !losses.isEmpty()
                && Arrays.stream(partial.covered())
                        .anyMatch(key -> losses.excludes(shard, BatchRef.tickIndexOf(key), partial.epochEnd()));
    }

    private boolean wants(long end) {
        return end > Math.max(closedThrough, wantedAfter) && shard.lane().epochStart(end - 1) < wantedUntil;
    }

    private Epoch epoch(long end) {
        return epochsByEnd.computeIfAbsent(end, unused -> new Epoch());
    }

    /**
     * The first epoch must find room, or a full share could never empty. It is merged as it comes once it is bulky, so it stays small.
     * Later ones leave a quarter of the share to first ones, and forks leave another to the founding shards.
     */
    private boolean hasRoom(long end, int bytes) {
        Epoch epoch = epochsByEnd.get(end);
        long heldBytes = epoch == null ? 0 : epoch.heldBytes();
        Long previous = epochsByEnd.lowerKey(end);
        long limit = share.limitBytes();
        if (previous == null) {
            boolean hasRight = !shard.isForked() || turn.isHeld() || share.usedBytes() < limit || bytes == 0;
            return hasRight && heldBytes < memory.indivisiblePieceBytes();
        }
        if (epoch == null && epochsByEnd.size() >= MOST_EPOCHS) {
            return false;
        }
        long first = epochsByEnd.firstKey();
        int quarters = (end - first < NEAR_MS ? 3 : 2) - (shard.isForked() ? 1 : 0);
        return share.usedBytes() + bytes <= limit * quarters / 4
                || (previous == first
                        && heldBytes + bytes <= memory.pieceBytes()
                        && (!shard.isForked() || !share.isFull()));
    }

    private boolean beginTurn(long firstEnd) {
        // Thousands may be asking on every tick, so the epochs are gone through only as the wait begins and ends.
        if (awaitedTurnBytes == 0) {
            awaitedTurnBytes = planTurn(firstEnd);
        }
        if (!turn.tryHold(awaitedTurnBytes)) {
            turnThrough = 0;
            return false;
        }
        awaitedTurnBytes = 0;
        turnUsedAt = view.time();
        turnMergedBytes = 0;
        return turn.tryHold(planTurn(firstEnd));
    }

    /** Gives the bytes that it may bring. */
    private long planTurn(long firstEnd) {
        long bytes = 0;
        int epochs = 0;
        turnMostBytes = 0;

        for (Map.Entry<Long, Epoch> epoch : epochsByEnd.tailMap(firstEnd, true).entrySet()) {
            long mostBytes = BatchRef.rowsIn(epoch.getValue().expected()) * BYTES_PER_ROW * queryCount;
            bytes += (long) (expectedShare * mostBytes);
            if (epochs > 0 && (bytes > memory.pieceBytes() || epochs == MOST_EPOCHS_IN_TURN)) {
                break;
            }
            epochs++;
            turnMostBytes += mostBytes;
            turnThrough = epoch.getKey();
        }
        return Math.max(1, Math.min(bytes, memory.pieceBytes()));
    }

    private void forget(NavigableMap<Long, Epoch> gone) {
        if (!gone.isEmpty()) {
            gone.keySet().forEach(end -> charge(-charged.remove(end.longValue())));
            gone.clear();
        }
    }

    private void recount(long end, Epoch epoch) {
        long bytes = epoch.heldBytes()
                + (bytesPerBatch == 0 ? 0 : bytesPerBatch * epoch.expected().size());
        charge(bytes - charged.put(end, bytes));
    }

    private void charge(long bytes) {
        holding.resize(holding.bytes() + bytes);
    }
}
