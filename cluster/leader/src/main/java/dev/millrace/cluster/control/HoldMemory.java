package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Evidence;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.SourceWait;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.RowsOverdue;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.rules.Level10;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's watch on what {@link WatermarkWaits} cost. Records keep coming while no window closes, so state grows until the wait ends. It is cut short
 * if its next step could fill a node's room, or take a query past its own limit, since either would stop a query for good. What comes too fast for
 * that, forks leave in the log, and the wait is also cut if they have had to for long. Until level 10 it is left to the {@link BacklogPace}.
 */
final class HoldMemory {
    /** The next step of a hold, the second by which a size may be older than its report, and one to spare. */
    private static final long AHEAD_MS = 3000;

    /** State grows an epoch at a time, so a shorter time shows no rate. */
    private static final long LEAST_SPAN_MS = 1000;

    private static final long WHOLE_ROOM = -1;

    /** In the wait that began at this time. */
    private record Subject(int memberId, long queryId, int streamId, long from) {}

    /** Sizes dip while a shard is split, so it goes by the largest. */
    private static final class Growth {
        private final long firstBytes;
        private final long firstAt;
        private long bytes;
        private long at;

        Growth(long bytes, long at) {
            firstBytes = bytes;
            firstAt = at;
        }

        /** Takes in a size, and gives the one to expect at a later time. It gives 0 while there has been no growth. */
        long expectedAt(long later, long newBytes, long newAt) {
            bytes = Math.max(bytes, newBytes);
            at = Math.max(at, newAt);
            long spanMs = Math.max(LEAST_SPAN_MS, at - firstAt);
            return bytes == firstBytes ? 0 : bytes + (bytes - firstBytes) * (later - at) / spanMs;
        }
    }

    private final ClusterView view;
    private final Evidence evidence;

    /** Only looked up. */
    private final Map<Subject, Growth> growths = new HashMap<>();

    private final WatermarkWaits waits;
    private final BacklogPace pace;
    /** The streams of which a fork has told since the last review. */
    private final Set<Integer> overdue = new TreeSet<>();

    /** By stream, the start of each wait that could be cut. */
    private Map<Integer, Long> waitingFrom = Map.of();

    HoldMemory(ClusterView view, Evidence evidence, IntFunction<@Nullable SourceWait> sourceWaits) {
        this.view = view;
        this.evidence = evidence;
        waits = new WatermarkWaits(view, sourceWaits);
        pace = new BacklogPace(view, evidence, waits);
    }

    void onLeaderChanged() {
        pace.forget();
        overdue.clear();
    }

    void onOverdue(RowsOverdue rows) {
        if (view.catalog().isLive(rows.streamId())
                && (!waits.isHeld(rows.streamId()) || waits.heldFrom(rows.streamId()) <= rows.at())) {
            overdue.add(rows.streamId());
        }
    }

    boolean boundsBursts(int streamId) {
        return pace.boundsBursts(streamId);
    }

    /** For each tick. */
    void pace(Consumer<Decision> decide) {
        pace.pace(decide);
    }

    void review(Consumer<Decision> decide) {
        Map<Integer, Long> before = waitingFrom;
        waitingFrom = new TreeMap<>();
        for (StreamInfo stream : view.catalog().liveStreams()) {
            if (waits.hasHoldToCut(stream.id())) {
                waitingFrom.put(stream.id(), waits.heldFrom(stream.id()));
            } else if (waits.awaitsSource(stream.id())) {
                waitingFrom.put(stream.id(), before.getOrDefault(stream.id(), view.time()));
            }
        }
        long roomFrom = roomWaitsFrom();
        growths.keySet()
                .removeIf(subject -> subject.from
                        != (subject.queryId == WHOLE_ROOM ? roomFrom : waitingFrom.getOrDefault(subject.streamId, 0L)));
        Set<Integer> toCut = new TreeSet<>();
        if (!waitingFrom.isEmpty()) {
            Map<Integer, Room> rooms = new HashMap<>();
            view.shards().forEach(shard -> review(shard, rooms, toCut));
            rooms.forEach((memberId, room) -> review(new Subject(memberId, WHOLE_ROOM, 0, roomFrom), room, toCut));
        }
        overdue.stream().filter(view.catalog()::isLive).forEach(toCut::add);
        overdue.clear();
        if (view.follows(Level10.STEPS_ARE_DIVISIBLE)) {
            pace.forget();
        } else if (waits.boundEveryWait()) {
            pace.review(toCut);
        }
        toCut.forEach(streamId -> waits.cut(streamId, decide));
        // What other sources keep open is measured afresh.
        toCut.forEach(waitingFrom::remove);
    }

    /** A source may be awaited for good, which must not hide how fast the room fills in a hold. */
    private long roomWaitsFrom() {
        return waitingFrom.entrySet().stream()
                .min(Comparator.<Map.Entry<Integer, Long>, Boolean>comparing(wait -> !waits.isHeld(wait.getKey()))
                        .thenComparing(Map.Entry::getValue))
                .map(Map.Entry::getValue)
                .orElse(0L);
    }

    /** One node's windows, and the waiting streams that its large folds wait for. */
    private final class Room {
        final Set<Integer> awaited = new TreeSet<>();
        long usedBytes;
        long limitBytes;
        long through = view.time();
    }

    private void review(ShardId shard, Map<Integer, Room> rooms, Set<Integer> toCut) {
        for (Member member : view.replicaMembers(shard.partition())) {
            NodeReport.ShardProgress progress = member.up() ? evidence.progressOf(member, shard) : null;
            if (progress == null || evidence.silenceMs(member.address()) > LEAST_SPAN_MS) {
                continue;
            }
            NodeReport.Usage usage = progress.usage();
            Room room = rooms.computeIfAbsent(member.id(), id -> new Room());
            room.usedBytes += usage.stateBytes();
            room.limitBytes = usage.roomBytes();
            for (FoldCost fold : usage.folds()) {
                QueryInfo query =
                        fold.queryIds().length == 0 ? null : view.catalog().query(fold.queryIds()[0]);
                Long from = query == null || !WatermarkWaits.holdUp(query)
                        ? null
                        : waitingFrom.get(query.registration().streamId());
                if (query == null || from == null || usage.through() < from) {
                    continue;
                }
                int streamId = query.registration().streamId();
                long bytes = expected(
                        new Subject(member.id(), query.id(), streamId, from), fold.stateBytes(), usage.through());
                if (bytes > 0 || waits.isHeld(streamId)) {
                    room.awaited.add(streamId);
                    room.through = Math.min(room.through, usage.through());
                }
                if (wouldOutgrow(query, bytes, member, usage)) {
                    toCut.add(streamId);
                }
            }
        }
    }

    private boolean wouldOutgrow(QueryInfo query, long bytes, Member member, NodeReport.Usage usage) {
        long stateLimit = usage.roomBytes() + evidence.accountsOf(member).stateBesideWindows();
        return bytes > MemoryAccount.oversizedStateBytes(stateLimit)
                && !Engine.splitsByKey(query.registration().wholePlan());
    }

    /** Small folds are not named in reports, so if only they grow, any stream that stands still may be the cause. */
    private void review(Subject whole, Room room, Set<Integer> toCut) {
        if (new ShardBudget(1, room.limitBytes).isFullWith(expected(whole, room.usedBytes, room.through))) {
            toCut.addAll(
                    room.awaited.isEmpty()
                            ? waitingFrom.keySet().stream()
                                    .filter(waits::standsStill)
                                    .toList()
                            : room.awaited);
        }
    }

    private long expected(Subject subject, long bytes, long at) {
        return growths.computeIfAbsent(subject, absent -> new Growth(bytes, at))
                .expectedAt(Lane.WHOLE_SECONDS.epochEnd(view.time()) + AHEAD_MS, bytes, at);
    }
}
