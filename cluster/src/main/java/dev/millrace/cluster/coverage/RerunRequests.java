package dev.millrace.cluster.coverage;

import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers what this node's shards lack, and asks holders to run it again: in bulk, and not too often. */
public final class RerunRequests {
    private static final long REPLY_WITHIN_MS = 80;
    private static final long ASK_AGAIN_AFTER_MS = 200;

    /** A heavy rerun has a low priority, and to pass its holder over too soon would have it done twice. */
    private static final long ASK_AGAIN_FOR_HEAVY_AFTER_MS = 500;

    /** A holder that answers but never delivers is passed over after this many requests. */
    private static final int ASKS_PER_HOLDER = 8;

    /** Until then the entry node is asked first, because it knows whether the first run is still under way. */
    private static final long LIVE_MS = 3000;

    private static final long SUSPECT_FOR_MS = 1500;
    private static final int MOST_ROWS_IN_RERUN = 200_000;

    private record Wanted(Lane lane, List<Long> keys) {
        @Override
        public int hashCode() {
            return keys.hashCode();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Wanted that && lane == that.lane && keys.equals(that.keys);
        }
    }

    private static final class Chase {
        final List<BatchRef> batches;
        int partitionMask;
        int askedMask;
        int asks;
        long askAtMs = Long.MIN_VALUE;
        boolean gone;

        Chase(List<BatchRef> batches) {
            this.batches = batches;
        }
    }

    private final Messenger messenger;
    private final Clock clock;
    private final ClusterView view;
    private final BatchSource source;
    private final Map<Wanted, Chase> chases = new LinkedHashMap<>();
    private final Map<String, Long> suspectedAtMs = new HashMap<>();

    public RerunRequests(Messenger messenger, Clock clock, ClusterView view, BatchSource source) {
        this.messenger = messenger;
        this.clock = clock;
        this.view = view;
        this.source = source;
    }

    /**
     * Notes batches of one epoch that a shard lacks. Shards say all that they lack before each {@link #askWhereDue}.
     *
     * @return whether every copy of one of them seems to be gone
     */
    public boolean want(ShardId shard, List<BatchRef> missing) {
        boolean gone = false;
        for (List<BatchRef> group : groups(missing)) {
            Wanted wanted =
                    new Wanted(shard.lane(), group.stream().map(BatchRef::key).toList());
            Chase chase = chases.computeIfAbsent(wanted, unused -> new Chase(group));
            chase.partitionMask |= 1 << shard.partition();
            gone |= chase.gone;
        }
        return gone;
    }

    public void askWhereDue() {
        long nowMs = clock.steadyMs();
        chases.values().removeIf(chase -> chase.partitionMask == 0);
        Map<String, Map<Chase, Rerun>> byHolder = new TreeMap<>();
        chases.forEach((wanted, chase) -> {
            int due = nowMs >= chase.askAtMs ? chase.partitionMask : chase.partitionMask & ~chase.askedMask;
            if (due != 0) {
                byHolder.computeIfAbsent(holderToAsk(chase), unused -> new LinkedHashMap<>())
                        .put(chase, new Rerun(wanted.lane(), due, chase.batches));
                chase.asks++;
                chase.askedMask |= due;
                chase.askAtMs = nowMs + (wanted.lane().isHeavy() ? ASK_AGAIN_FOR_HEAVY_AFTER_MS : ASK_AGAIN_AFTER_MS);
            }
            chase.partitionMask = 0;
        });
        byHolder.forEach(this::ask);
    }

    private void ask(String holder, Map<Chase, Rerun> reruns) {
        long patienceMs = REPLY_WITHIN_MS + view.roles().extraPatienceMs();
        messenger.ask(
                holder,
                new Rerun.RerunRequest(List.copyOf(reruns.values())),
                Rerun.RerunReply.class,
                patienceMs,
                reply -> reruns.keySet()
                        .forEach(chase -> chase.gone = chase.batches.stream()
                                .anyMatch(batch -> Arrays.stream(reply.gone()).anyMatch(key -> key == batch.key()))),
                () -> {
                    if (messenger.silenceMs(holder) >= patienceMs) {
                        suspectedAtMs.put(holder, clock.steadyMs());
                        reruns.keySet().forEach(chase -> chase.askAtMs = Long.MIN_VALUE);
                    }
                });
    }

    /** Every replica comes to the same holder, which then folds once for all of them. */
    private String holderToAsk(Chase chase) {
        BatchRef first = chase.batches.get(0);
        List<String> holders = new ArrayList<>();
        for (Member holder : source.holdersOf(first.batch())) {
            if (holder.up() && !isSuspect(holder.address())) {
                holders.add(holder.address());
            }
        }
        String entry = view.member(first.entryNode()).address();
        int turn = chase.asks / ASKS_PER_HOLDER;
        if (turn == 0 && view.time() - first.acceptedAt() < LIVE_MS && holders.contains(entry)) {
            return entry;
        }
        if (holders.isEmpty() || turn % (holders.size() + 1) == holders.size()) {
            return messenger.address();
        }
        return holders.get((int) ((first.tickIndex() / 10 + turn) % holders.size()));
    }

    private boolean isSuspect(String address) {
        Long sinceMs = suspectedAtMs.get(address);
        long ageMs = sinceMs == null ? Long.MAX_VALUE : clock.steadyMs() - sinceMs;
        return ageMs < SUSPECT_FOR_MS && messenger.silenceMs(address) > ageMs;
    }

    /** One entry node's batches are lost together and mostly have the same holders, so they are rerun together. */
    private static List<List<BatchRef>> groups(List<BatchRef> missing) {
        Map<Integer, List<BatchRef>> byEntryNode = new TreeMap<>();
        missing.forEach(batch -> byEntryNode
                .computeIfAbsent(batch.entryNode(), unused -> new ArrayList<>())
                .add(batch));
        return byEntryNode.values().stream()
                .flatMap(batches -> BatchRef.inRunsOf(MOST_ROWS_IN_RERUN, batches).stream())
                .toList();
    }
}
