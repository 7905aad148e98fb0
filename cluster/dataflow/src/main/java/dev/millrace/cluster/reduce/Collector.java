package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.RollCall;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** On a replica's node, it joins each epoch's reduced hands into one partial for the shards, and finds out what holds up those that are overdue. */
public final class Collector implements Ticks.Listener {
    /** How the batches that a shard lacks are to reach it. */
    public enum Path {
        /** The shard has no reducers in the epoch. */
        DIRECT,
        THROUGH_REDUCERS,
        /** They will not deliver, so nothing that has been sent is worth waiting for. */
        AROUND_REDUCERS
    }

    /** The batches to ask their folders for. */
    public record Need(Path path, List<BatchRef> batches) {}

    private final Messenger messenger;
    private final Ticks ticks;
    private final ClusterView view;
    private final Clock clock;
    private final RollCall rollCall;
    private final HandRoom room;

    /** By their first hands. */
    private final NavigableMap<Hand, Collecting> epochs = new TreeMap<>(Hand.OLDEST_FIRST);

    public Collector(Environment environment, Messenger messenger, Ticks ticks, RollCall rollCall) {
        this.messenger = messenger;
        this.ticks = ticks;
        this.rollCall = rollCall;
        view = ticks.view();
        clock = environment.clock();
        room = new HandRoom(environment.memory());
        messenger.on(Hand.HandReduced.class, (from, reduced) -> take(reduced));
    }

    @Override
    public void onTick(Tick tick) {
        if (!epochs.isEmpty() && Hand.areVoidedBy(tick)) {
            onViewReplaced();
        }
        while (!epochs.isEmpty() && view.routes().isOver(epochs.firstKey().epochEnd())) {
            room.resize(room.bytes() - epochs.pollFirstEntry().getValue().heldBytes());
        }
    }

    @Override
    public void onViewReplaced() {
        epochs.clear();
        room.resize(0);
    }

    private void take(Hand.HandReduced reduced) {
        Hand hand = reduced.hand();
        if (!view.routes().isNear(hand.epochEnd())) {
            return;
        }
        Collecting epoch = epochOf(hand);
        long bytesBefore = epoch.heldBytes();
        LanePartial whole = epoch.add(reduced, room.fits(reduced.partial().byteCount()), clock.steadyMs());
        room.resize(room.bytes() + epoch.heldBytes() - bytesBefore);
        if (whole != null) {
            messenger.send(messenger.address(), whole);
        }
    }

    /**
     * Call it again and again while the shard waits for these batches of the epoch.
     *
     * @param patienceMs how long a healthy node may take over an answer
     */
    public Need needOf(ShardId shard, long end, Epoch account, List<BatchRef> missing, long patienceMs) {
        RoutePlan plan = view.routes().of(shard.lane(), end);
        RoutePlan.Way way = missing.isEmpty() ? null : plan.wayOf(shard);
        if (way == null) {
            return new Need(Path.DIRECT, missing);
        }
        Collecting epoch = epochOf(Hand.of(way, end, 0));
        if (epoch.wasJoinedAfter(clock.steadyMs() - patienceMs)) {
            return new Need(Path.THROUGH_REDUCERS, List.of());
        }
        // The joined partial covers the whole epoch, so a shard that has any of it must get the rest another way.
        BitSet lacking =
                account.isUntouched() && epoch.resume() ? lackedByReducers(epoch, plan, way, patienceMs) : null;
        if (lacking == null) {
            return new Need(Path.AROUND_REDUCERS, missing);
        }
        return new Need(Path.THROUGH_REDUCERS, among(missing, account.batchesAt(lacking)));
    }

    /** What the awaited hands lack between them, or null if one of them will not come. */
    private @Nullable BitSet lackedByReducers(Collecting epoch, RoutePlan plan, RoutePlan.Way way, long patienceMs) {
        BitSet all = new BitSet();
        for (Hand hand : epoch.awaited()) {
            BitSet lacking = lackedFor(hand, epoch, plan.addressesOf(way, hand.index(), view), patienceMs);
            if (lacking == null) {
                return null;
            }
            all.or(lacking);
        }
        return all;
    }

    /** What the better of its reducers lacks, or null if it will come from neither. */
    private @Nullable BitSet lackedFor(Hand hand, Collecting epoch, List<String> reducers, long patienceMs) {
        boolean mayCome = false;
        BitSet least = null;
        for (String address : reducers) {
            Inquiry inquiry = epoch.inquiryOf(hand, Objects.requireNonNull(view.member(address)));
            inquiry.askIfDue(messenger, clock, patienceMs, view.time(), this::ownPartitions);
            if (!inquiry.isUnable() && !(inquiry.isAwaited() && rollCall.isSilent(address, 2 * patienceMs))) {
                mayCome = true;
                BitSet lacking = inquiry.lacking();
                if (lacking != null && (least == null || lacking.cardinality() < least.cardinality())) {
                    least = lacking;
                }
            }
        }
        return mayCome ? Objects.requireNonNullElseGet(least, BitSet::new) : null;
    }

    /** Both are in the order of the log. */
    private static List<BatchRef> among(List<BatchRef> missing, List<BatchRef> lacked) {
        Comparator<BatchRef> order = Comparator.comparingLong(BatchRef::key);
        return lacked.stream()
                .filter(batch -> Collections.binarySearch(missing, batch, order) >= 0)
                .toList();
    }

    private List<Integer> ownPartitions() {
        Member self = ticks.self();
        return IntStream.range(0, ClusterView.PARTITIONS)
                .filter(partition -> self != null && view.replicas(partition).contains(self.id()))
                .boxed()
                .toList();
    }

    private Collecting epochOf(Hand hand) {
        return epochs.computeIfAbsent(hand.withIndex(0), Collecting::new);
    }
}
