package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Evidence;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.WatermarkTrail;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldCost;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Only until level 10, whose steps are divisible. It lets no more rows into a stream whose watermark stands still than its large queries have room for. A backlog lands faster than their
 * sizes are reported, so this counts rows, and learns from the reports what a row costs. Rows that are in the log cannot be taken back.
 *
 * <p>A watermark that follows the data moves with a backlog, so nothing piles up. But each second's rows are one step, and a query that
 * cannot be split by key must have room for it. So such a stream also has a bound on the rows of a second.
 */
final class BacklogPace {
    /** A fork that keeps up has reported by then. One that does not must not keep the stream's other queries from their rows. */
    private static final long LONGEST_REFUSAL_MS = 3000;

    /** What a row is taken to add at most, until that has been measured. */
    private static final double MOST_ASSUMED_BYTES = 256;

    /** Longer than a watermark usually stands still, and than most delays. */
    private static final long TRAIL_MS = 64_000;

    private static final long SECOND = 1000;

    /** The last batch that is let in may pass the allowance. */
    private static final double USABLE = 0.8;

    /** A stream may always grow by so much over its usual second. Its queries then outgrow their room as for any growth. */
    static final int USUAL_SECONDS_IN_BURST = 2;

    private static final long LEAST_BURST_ROWS = 1000;

    /** Over so long, a watermark that keeps to the clock's pace moves by between half and twice as much. */
    private static final long CALM_MS = 3000;

    /** No report names a stream's folds in a stall, or while their shard is split. Its bound is kept for so many reviews. */
    private static final int REVIEWS_WITH_NO_PILE = 100;

    private record Subject(ShardId shard, long queryId) {}

    /** A fold's size when its stream had so many rows, and its windows had closed through this end. */
    private record Size(long bytes, long offset, long closedThrough) {}

    /** @param size as of the reports, which lack the rows from its offset on */
    private record Pile(QueryInfo query, ShardId shard, Size size, double bytesPerRow) {}

    /** One stream that has large queries on its measured time. */
    private static final class Paced {
        /** By time, its next offset. */
        final NavigableMap<Long, Long> trail = new TreeMap<>();

        /** Each fold's, from when the watermark last moved. Only looked up. */
        final Map<Subject, Size> starts = new HashMap<>();

        final List<Pile> piles = new ArrayList<>();

        /** When its watermark was last seen to move. */
        long movedAt;

        long allowedBefore = Long.MAX_VALUE;
        long hadRoomAt;

        /** The most rows in a second, and whether that was worked out while the data kept to the clock's pace. */
        long burstRows = Long.MAX_VALUE;

        boolean isBurstMeasured;
        int reviewsWithNoPile;

        /** The second that the view is in, and the stream's next offset as that began. */
        long second;

        long secondOffset;

        /** The last second in which its watermark stood still. */
        long stoodStillIn;

        /** As of the tick before. */
        long lastOffset;

        boolean isIdle() {
            return piles.isEmpty() && (burstRows == Long.MAX_VALUE || reviewsWithNoPile >= REVIEWS_WITH_NO_PILE);
        }

        long offsetAt(long time) {
            return Objects.requireNonNullElse(trail.floorEntry(time), trail.firstEntry())
                    .getValue();
        }
    }

    private final ClusterView view;
    private final Evidence evidence;
    private final WatermarkWaits waits;
    private final Map<Integer, Paced> streams = new TreeMap<>();

    BacklogPace(ClusterView view, Evidence evidence, WatermarkWaits waits) {
        this.view = view;
        this.evidence = evidence;
        this.waits = waits;
    }

    void forget() {
        streams.clear();
    }

    static long rowsAssumedToFit(long bytes) {
        return Math.max(LEAST_BURST_ROWS, (long) (USABLE * bytes / MOST_ASSUMED_BYTES));
    }

    /** By what it has measured. Until it does, {@link SlowStart} bounds the stream too. */
    boolean boundsBursts(int streamId) {
        Paced stream = streams.get(streamId);
        return stream != null && stream.burstRows != Long.MAX_VALUE && stream.isBurstMeasured;
    }

    /** For each tick. */
    void pace(Consumer<Decision> decide) {
        streams.forEach((streamId, stream) -> {
            long endOfBurst = endOfBurst(streamId, stream);
            stream.stoodStillIn = waits.standsStill(streamId) ? stream.second : stream.stoodStillIn;
            // The step that closes the windows which the end of a wait has freed takes its rows first.
            boolean pilesUp = stream.second - stream.stoodStillIn <= 1;
            // A replay that is held back looks like a wait too, in which its rows seem to cost next to nothing.
            long before = pilesUp ? Math.min(stream.allowedBefore, endOfBurst) : endOfBurst;
            if (before != Long.MAX_VALUE) {
                decide.accept(new Decision.RowsAllowed(streamId, before));
            }
        });
    }

    private long endOfBurst(int streamId, Paced stream) {
        if (stream.second != view.time() / SECOND) {
            stream.second = view.time() / SECOND;
            stream.secondOffset = stream.lastOffset;
        }
        stream.lastOffset = view.nextOffset(streamId);
        return stream.burstRows == Long.MAX_VALUE ? Long.MAX_VALUE : stream.secondOffset + stream.burstRows;
    }

    /** Adds the streams whose rows have been refused for too long. */
    void review(Set<Integer> toCut) {
        streams.forEach(this::beginReview);
        Map<Integer, Long> usedBytes = new HashMap<>();
        for (ShardId shard : view.shards()) {
            for (Member member : view.replicaMembers(shard.partition())) {
                NodeReport.ShardProgress progress = evidence.progressOf(member, shard);
                usedBytes.merge(
                        member.id(), progress == null ? 0 : progress.usage().stateBytes(), Long::sum);
            }
            evidence.standings(shard, view).stream()
                    .map(NodeReport.ShardProgress::usage)
                    .reduce((one, other) -> other.through() > one.through() ? other : one)
                    .ifPresent(usage -> weigh(shard, usage));
        }
        // While a shard is split, no report names its folds.
        streams.entrySet().removeIf(each -> each.getValue().isIdle() && !waits.standsStill(each.getKey()));
        streams.forEach((streamId, stream) -> {
            if (!stream.piles.isEmpty()) {
                stream.allowedBefore = allowance(streamId, stream.piles, usedBytes);
                boundBursts(streamId, stream, usedBytes);
            }
            stream.reviewsWithNoPile = stream.piles.isEmpty() ? stream.reviewsWithNoPile + 1 : 0;
            if (view.nextOffset(streamId) < stream.allowedBefore || !waits.standsStill(streamId)) {
                stream.hadRoomAt = view.time();
            } else if (view.time() - stream.hadRoomAt > LONGEST_REFUSAL_MS) {
                toCut.add(streamId);
            }
        });
    }

    private void beginReview(int streamId, Paced stream) {
        stream.piles.clear();
        stream.trail.put(view.time(), view.nextOffset(streamId));
        stream.trail
                .headMap(Math.max(stream.movedAt, view.time() - TRAIL_MS) - TRAIL_MS)
                .clear();
        if (!waits.standsStill(streamId)) {
            stream.starts.clear();
            stream.movedAt = waits.stillSince(streamId);
        }
    }

    private void weigh(ShardId shard, NodeReport.Usage usage) {
        if (usage.through() == 0 && shard.isForked() && !view.shardMap().isFinished(shard)) {
            // It has yet to be restored.
            view.shardMap()
                    .unexpiredIn(shard)
                    .filter(query -> isPaced(query, shard))
                    .findFirst()
                    .ifPresent(query -> add(query, shard, usage.stateBytes(), 0));
            return;
        }
        long unmeasuredBytes = usage.folds().stream()
                .filter(fold -> fold.queryIds().length == 0 && shard.isForked())
                .mapToLong(FoldCost::stateBytes)
                .sum();
        long leastBytes = new ShardBudget(1, usage.roomBytes()).stateBytes() / 16;
        for (FoldCost fold : usage.folds()) {
            QueryInfo query =
                    fold.queryIds().length == 0 ? null : view.catalog().query(fold.queryIds()[0]);
            if (query != null && fold.stateBytes() + unmeasuredBytes > leastBytes && isPaced(query, shard)) {
                add(query, shard, fold.stateBytes() + unmeasuredBytes, usage.through());
                unmeasuredBytes = 0;
            }
        }
    }

    private boolean isPaced(QueryInfo query, ShardId shard) {
        return WatermarkWaits.holdUp(query)
                && !view.catalog().isReader(query)
                && view.shardMap().foldsUntil(shard, query) > view.time()
                && view.backfills().of(shard) == null;
    }

    private void add(QueryInfo query, ShardId shard, long bytes, long through) {
        Paced stream = streams.computeIfAbsent(query.registration().streamId(), this::newPaced);
        Size size = new Size(
                bytes,
                Math.max(stream.offsetAt(stream.movedAt), stream.offsetAt(through - through % SECOND)),
                through == 0 ? 0 : query.clock().endAt(through, view));
        // Windows close after a cut, and a size shows that a little later. So growth counts from the least size since.
        Size start = through == 0
                ? size
                : stream.starts.merge(
                        new Subject(shard, query.id()),
                        size,
                        (old, now) -> now.bytes < old.bytes || now.closedThrough > old.closedThrough ? now : old);
        stream.piles.add(new Pile(query, shard, size, bytesPerRow(query, stream, start, size)));
    }

    /** The rows of one delay are waiting at any time. Until as many have been added, it takes all the usual state to be theirs. */
    private double bytesPerRow(QueryInfo query, Paced stream, Size start, Size now) {
        Watermark rule =
                view.catalog().stream(query.registration().streamId()).schema().watermark();
        long delayMs = Math.max(SECOND, rule == null ? 0 : rule.delayMs());
        long usualRows = Math.max(1, stream.offsetAt(stream.movedAt) - stream.offsetAt(stream.movedAt - delayMs));
        double assumed =
                start.bytes == 0 ? MOST_ASSUMED_BYTES : Math.min(MOST_ASSUMED_BYTES, (double) start.bytes / usualRows);
        long rows = now.offset - start.offset;
        double measured = (double) (now.bytes - start.bytes) / Math.max(1, rows);
        return rows >= usualRows ? measured : Math.max(assumed, rows == 0 ? 0 : measured);
    }

    private Paced newPaced(int streamId) {
        Paced stream = new Paced();
        stream.trail.put(view.time(), view.nextOffset(streamId));
        stream.movedAt = stream.hadRoomAt = view.time();
        stream.lastOffset = view.nextOffset(streamId);
        return stream;
    }

    /** The offset at which the piles would fill the room of a node that holds some, or one of them would pass its own limit. */
    private long allowance(int streamId, List<Pile> piles, Map<Integer, Long> usedBytes) {
        double allowed = Double.MAX_VALUE;
        Map<Integer, Double> ratesByMember = new HashMap<>();
        long firstOffset =
                piles.stream().mapToLong(pile -> pile.size.offset).min().orElseThrow();
        for (Pile pile : piles) {
            for (Member member : view.replicaMembers(pile.shard.partition())) {
                NodeReport.ShardProgress progress = member.up() ? evidence.progressOf(member, pile.shard) : null;
                if (progress == null || pile.bytesPerRow == 0) {
                    continue;
                }
                long roomBytes = progress.usage().roomBytes();
                long othersBytes = usedBytes.getOrDefault(member.id(), 0L)
                        - progress.usage().stateBytes();
                long used = othersBytes + Math.max(progress.usage().stateBytes(), pile.size.bytes);
                double rate = ratesByMember.merge(member.id(), pile.bytesPerRow, Double::sum);
                allowed =
                        Math.min(allowed, firstOffset + USABLE * new ShardBudget(1, roomBytes).spareBytes(used) / rate);
                if (!Engine.splitsByKey(pile.query.registration().wholePlan())) {
                    long mostBytes = mostBytesOn(member, progress, usedBytes, waits.isHeld(streamId));
                    allowed = Math.min(
                            allowed, pile.size.offset + (USABLE * mostBytes - pile.size.bytes) / pile.bytesPerRow);
                }
            }
        }
        return (long) allowed;
    }

    /** A backlog's rows are gone by the next report, so what a row costs is learnt only while the data keeps to the clock's pace. */
    private void boundBursts(int streamId, Paced stream, Map<Integer, Long> usedBytes) {
        Watermark rule = view.catalog().stream(streamId).schema().watermark();
        if (rule == null || !rule.followsData()) {
            return;
        }
        WatermarkTrail marks = view.watermarks(streamId);
        long movedMs = marks.at(view.time()) - marks.at(view.time() - CALM_MS);
        boolean isCalm = movedMs >= CALM_MS / 2 && movedMs <= 2 * CALM_MS;
        if (!isCalm && stream.isBurstMeasured) {
            return;
        }
        long usualRows = (view.nextOffset(streamId) - stream.offsetAt(view.time() - CALM_MS)) * SECOND / CALM_MS;
        double rows = Double.MAX_VALUE;
        for (Pile pile : stream.piles) {
            for (Member member : view.replicaMembers(pile.shard.partition())) {
                NodeReport.ShardProgress progress = member.up() ? evidence.progressOf(member, pile.shard) : null;
                if (progress != null
                        && !Engine.splitsByKey(pile.query.registration().wholePlan())) {
                    double freeBytes = USABLE * mostBytesOn(member, progress, usedBytes, false) - pile.size.bytes;
                    rows = Math.min(rows, freeBytes / (isCalm ? Math.max(1, pile.bytesPerRow) : MOST_ASSUMED_BYTES));
                }
            }
        }
        stream.isBurstMeasured = isCalm;
        stream.burstRows = Math.max((long) rows, isCalm ? 1 + USUAL_SECONDS_IN_BURST * usualRows : LEAST_BURST_ROWS);
    }

    /** What a fork that cannot be split may hold there. */
    private long mostBytesOn(
            Member member, NodeReport.ShardProgress progress, Map<Integer, Long> usedBytes, boolean isPassing) {
        long roomBytes = progress.usage().roomBytes();
        long othersBytes =
                usedBytes.getOrDefault(member.id(), 0L) - progress.usage().stateBytes();
        long stateLimit = roomBytes + evidence.accountsOf(member).stateBesideWindows();
        return MemoryAccount.mostStateBytes(stateLimit, roomBytes - othersBytes, isPassing);
    }
}
