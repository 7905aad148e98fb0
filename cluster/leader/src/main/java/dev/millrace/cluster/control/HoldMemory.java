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
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.Lane;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The leader's watch on what holds cost. Records keep coming while no window closes, so state grows until the hold ends. A hold is cut short
 * if its next step could fill a node's room, or take a query past its own limit, since either would stop a query for good.
 */
final class HoldMemory {
    /** The next step of a hold, the second by which a size may be older than its report, and one to spare. */
    private static final long AHEAD_MS = 3000;

    /** State grows an epoch at a time, so a shorter time shows no rate. */
    private static final long LEAST_SPAN_MS = 1000;

    private static final long WHOLE_ROOM = -1;

    private record Subject(int memberId, long queryId) {}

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

    private final Set<Integer> held = new TreeSet<>();
    private long heldFrom;

    HoldMemory(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void review(Consumer<Decision> decide) {
        long wasHeldFrom = heldFrom;
        held.clear();
        heldFrom = view.time();
        for (StreamInfo stream : view.catalog().liveStreams()) {
            long clock = view.spells(stream.id()).holds().clockAt(view.time());
            if (clock < view.time() && !view.spells(stream.id()).isHoldCut()) {
                held.add(stream.id());
                heldFrom = Math.min(heldFrom, clock);
            }
        }
        if (heldFrom != wasHeldFrom) {
            growths.clear();
        }
        if (!held.isEmpty()) {
            Set<Integer> toCut = new TreeSet<>();
            Map<Integer, Room> rooms = new HashMap<>();
            view.shards().forEach(shard -> review(shard, rooms, toCut));
            rooms.forEach((memberId, room) -> review(memberId, room, toCut));
            toCut.forEach(streamId -> decide.accept(new Decision.CutHold(streamId)));
        }
    }

    /** One node's windows, and the held streams that its large folds wait for. */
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
                if (query != null && usage.through() >= heldFrom && isHeld(query)) {
                    room.awaited.add(query.registration().streamId());
                    room.through = Math.min(room.through, usage.through());
                    if (wouldOutgrow(query, fold, member, usage)) {
                        toCut.add(query.registration().streamId());
                    }
                }
            }
        }
    }

    private boolean wouldOutgrow(QueryInfo query, FoldCost fold, Member member, NodeReport.Usage usage) {
        long stateLimit = usage.roomBytes() + evidence.accountsOf(member).stateBesideWindows();
        return !Engine.splitsByKey(query.registration().wholePlan())
                && expected(new Subject(member.id(), query.id()), fold.stateBytes(), usage.through())
                        > MemoryAccount.oversizedStateBytes(stateLimit);
    }

    /** Small folds are not named in reports, so if only they grow, any held stream may be the cause. */
    private void review(int memberId, Room room, Set<Integer> toCut) {
        long bytes = expected(new Subject(memberId, WHOLE_ROOM), room.usedBytes, room.through);
        if (new ShardBudget(1, room.limitBytes).isFullWith(bytes)) {
            toCut.addAll(room.awaited.isEmpty() ? held : room.awaited);
        }
    }

    private long expected(Subject subject, long bytes, long at) {
        return growths.computeIfAbsent(subject, absent -> new Growth(bytes, at))
                .expectedAt(Lane.WHOLE_SECONDS.epochEnd(view.time()) + AHEAD_MS, bytes, at);
    }

    private boolean isHeld(QueryInfo query) {
        return held.contains(query.registration().streamId()) && !(query.clock() instanceof WindowClock.Behind);
    }
}
