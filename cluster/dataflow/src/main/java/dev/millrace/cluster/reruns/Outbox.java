package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.reduce.Dealing;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every partial leaves the node by this. It keeps reruns for a moment, for others who ask. It keeps the first runs that go through
 * reducers too, so that a slow or lost one of those costs a second sending, and not a second fold of everything.
 */
public final class Outbox {
    /** In place of an address: the route that the plan of the partial's epoch gives it. */
    static final String REDUCERS = "";

    static final Set<Integer> FOUNDING_PARTITIONS =
            IntStream.range(0, ClusterView.PARTITIONS).boxed().collect(Collectors.toSet());

    /** A partial goes to the same node again only after this long, since it may still be on its way. */
    private static final long RESEND_MS = 200;

    private static final long KEEP_MS = 1000;

    /** A little over the usual gap between the ticks of a cluster that has shadows. */
    private static final long SPARES_WAIT_MS = 30;

    /** Slices that are catching up are a few seconds apart. */
    private static final long KEEP_FOR_SLICES_MS = 6000;

    /** One batch, for the shards that one run serves. */
    record Item(ShardId served, long key) {}

    private record Recipient(String address, int partition) {}

    private static final class Kept {
        final long[] covered;
        final boolean isFirstRun;
        final Set<Integer> partitions;
        final Map<Recipient, Long> sentAtMs = new HashMap<>();

        /** Null if there was no room to keep it. */
        final @Nullable LanePartial partial;

        Kept(LanePartial finished, boolean hasRoom) {
            covered = finished.covered();
            isFirstRun = !finished.spare();
            partitions =
                    finished.pieces().stream().map(LanePartial.Piece::partition).collect(Collectors.toSet());
            partial = hasRoom ? finished : null;
        }

        void noteSent(String address, Set<Integer> sent, long atMs) {
            sent.forEach(partition -> sentAtMs.put(new Recipient(address, partition), atMs));
        }
    }

    private final Environment environment;
    private final ShardMail mail;
    private final Dealing dealing;
    private final MemoryAccount.Share memory;
    private final Map<Item, Kept> kept = new HashMap<>();
    private final Queue<LanePartial> waitingSpares = new ArrayDeque<>();
    private Loop.@Nullable Timer sparesDue;

    public Outbox(Environment environment, ShardMail mail, Dealing dealing) {
        this.environment = environment;
        this.mail = mail;
        this.dealing = dealing;
        memory = environment.memory().share(MemoryUse.FOLDS);
    }

    /** Takes a partial of live batches. A shadow's is a spare, which nobody will ask for. */
    public void sendLive(LanePartial partial) {
        if (partial.spare()) {
            sendSpare(partial);
            return;
        }
        sendWaitingSpares();
        dealing.measure(partial);
        if (dealing.hasReducersFor(partial)) {
            boolean hasRoom = memory.usedBytes() + partial.byteCount() < memory.limitBytes() / 4;
            send(Rerun.servedAs(partial.shards().get(0)), partial, Map.of(REDUCERS, FOUNDING_PARTITIONS), hasRoom);
        } else {
            dealing.send(partial, () -> {});
        }
    }

    /** One that comes at every tick waits for this node's next partial, which goes to the same nodes, and shares its packets. */
    private void sendSpare(LanePartial spare) {
        waitingSpares.add(spare);
        memory.take(spare.byteCount());
        if (!spare.lane().closesEveryTick()) {
            sendWaitingSpares();
        } else if (sparesDue == null) {
            sparesDue = environment.loop().schedule(SPARES_WAIT_MS, this::sendWaitingSpares);
        }
    }

    private void sendWaitingSpares() {
        if (sparesDue != null) {
            sparesDue.cancel();
            sparesDue = null;
        }
        for (LanePartial spare = waitingSpares.poll(); spare != null; spare = waitingSpares.poll()) {
            memory.giveBack(spare.byteCount());
            dealing.send(spare, () -> {});
        }
    }

    /** {@code askers} has the partitions that each node wants. */
    void send(ShardId served, LanePartial partial, Map<String, Set<Integer>> askers, boolean hasRoom) {
        Kept result = new Kept(partial, hasRoom);
        Map<Set<Integer>, List<String>> alike = new LinkedHashMap<>();
        askers.forEach((asker, partitions) -> {
            if (!Collections.disjoint(partitions, result.partitions)) {
                alike.computeIfAbsent(partitions, absent -> new ArrayList<>()).add(asker);
            }
        });
        alike.forEach((partitions, addresses) -> post(result, partial, addresses, partitions));
        List<Item> items = Arrays.stream(partial.covered())
                .mapToObj(key -> new Item(served, key))
                .toList();
        items.forEach(item -> kept.put(item, result));
        long bytes = hasRoom ? partial.byteCount() : 0;
        memory.take(bytes);
        boolean isForSlices = result.partitions.size() > 1 && served.isForked();
        environment.loop().schedule(isForSlices ? KEEP_FOR_SLICES_MS : KEEP_MS, () -> {
            memory.giveBack(bytes);
            items.forEach(item -> kept.remove(item, result));
        });
    }

    /**
     * Returns whether a partial with the batch has now, or only just, been sent to the asker. Those that it covers are wanted no longer.
     *
     * <p>A partial is of no use to a replica that has some of its batches. A first run is larger than what is asked for at once, so it is
     * tried once regardless.
     */
    boolean sendAgain(Item item, String asker, Set<Integer> partitions, LongSet wanted) {
        Kept earlier = kept.get(item);
        if (earlier == null || !earlier.partitions.containsAll(partitions)) {
            return false;
        }
        long sentAtMs = partitions.stream()
                .mapToLong(partition -> earlier.sentAtMs.getOrDefault(new Recipient(asker, partition), Long.MIN_VALUE))
                .min()
                .orElseThrow();
        boolean isDue = sentAtMs <= nowMs() - RESEND_MS * Rerun.timeFactorOf(item.served());
        boolean isOnTrial = earlier.isFirstRun && (!isDue || sentAtMs == Long.MIN_VALUE || asker.equals(REDUCERS));
        if (!isOnTrial && !Arrays.stream(earlier.covered).allMatch(wanted::contains)) {
            return false;
        }
        if (isDue) {
            if (earlier.partial == null) {
                return false;
            }
            post(earlier, earlier.partial, List.of(asker), partitions);
        }
        Arrays.stream(earlier.covered).forEach(wanted::remove);
        return true;
    }

    private void post(Kept record, LanePartial partial, List<String> addresses, Set<Integer> partitions) {
        addresses.forEach(address -> record.noteSent(address, partitions, nowMs()));
        List<String> nodes = new ArrayList<>(addresses);
        if (nodes.remove(REDUCERS)) {
            postToReducers(record, partial);
        }
        // As a spare, a first run does not shut out a larger partial that has it too, and is only late.
        if (!nodes.isEmpty()) {
            mail.sendTo(nodes, partial.asSpare().only(partitions::contains));
        }
    }

    private void postToReducers(Kept record, LanePartial partial) {
        record.noteSent(REDUCERS, FOUNDING_PARTITIONS, Long.MAX_VALUE);
        dealing.send(partial, () -> record.noteSent(REDUCERS, FOUNDING_PARTITIONS, nowMs()));
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
