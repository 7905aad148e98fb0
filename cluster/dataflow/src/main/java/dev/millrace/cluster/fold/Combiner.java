package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way from a finished partial to its shards. Those of single ticks are many and small, and are merged up a {@link CombiningTree}
 * where many nodes fold. Those of longer epochs are few and large, so they go to reducers instead, which share them out by key.
 *
 * <p>The tick says what a combiner is owed, so it waits no longer than it must. Nothing is acknowledged: what is lost is rerun.
 */
public final class Combiner implements Ticks.Listener {
    private static final int MOST_TICKS_AHEAD = 16;

    record PartialToCombine(LanePartial partial) {}

    private record Name(long tickIndex, int laneBit) {}

    private static final class Gathering {
        final Lane lane;
        final long epochEnd;
        final LongSet covered = new LongOpenHashSet();
        List<LanePartial> held = new ArrayList<>();
        long heldBytes;

        /** Null until this node has the tick. */
        CombiningTree.@Nullable Place place;

        Gathering(Lane lane, long epochEnd) {
            this.lane = lane;
            this.epochEnd = epochEnd;
        }
    }

    private final Messenger messenger;
    private final Ticks ticks;
    private final ClusterView view;
    private final ShardMail mail;
    private final MemoryAccount memory;
    private final WorkQueue queue;
    private final Clock clock;
    private final Map<Name, Gathering> gatherings = new LinkedHashMap<>();
    private long batchesSentDirect;
    private long batchesSentUp;
    private long batchesCombined;

    public Combiner(Environment environment, Messenger messenger, Ticks ticks, ShardMail mail) {
        this.messenger = messenger;
        this.ticks = ticks;
        this.mail = mail;
        view = ticks.view();
        memory = environment.memory();
        queue = environment.newCpuQueue();
        clock = environment.clock();
        messenger.on(PartialToCombine.class, (from, message) -> {
            batchesCombined += message.partial().covered().length;
            gather(message.partial());
        });
    }

    /** Takes a partial of this node's own live batches. Returns whether it may wait for others on its way. */
    public boolean send(LanePartial partial) {
        CombiningTree.Place place = partial.lane().closesEveryTick() && !partial.isForForks()
                ? placeIn(partial.newestTickIndex(), partial.lane())
                : null;
        if (place != null && place.combines()) {
            gather(partial);
        } else {
            forward(partial, place);
        }
        return place != null && (place.combines() || place.parent() != CombiningTree.SHARDS);
    }

    public StepCounts counts() {
        return new StepCounts("combine", batchesSentDirect, batchesSentUp, batchesCombined);
    }

    /** One silent worker must not make the shards ask for its whole group's batches, so the rest go on before they would. */
    @Override
    public void onTick(Tick tick) {
        long overdueThrough = tick.time() - view.topology().tickPeriodMs() - PeerHealth.SLACK_MS / 3;
        gatherings.entrySet().removeIf(entry -> passIfDue(entry.getKey(), entry.getValue(), overdueThrough));
    }

    @Override
    public void onViewReplaced() {
        gatherings.values().forEach(this::pass);
        gatherings.clear();
    }

    private void gather(LanePartial partial) {
        Name name = new Name(partial.newestTickIndex(), TickBatch.bitOf(partial.lane()));
        Gathering gathering =
                gatherings.computeIfAbsent(name, absent -> new Gathering(partial.lane(), partial.epochEnd()));
        // A message can be repeated.
        if (Arrays.stream(partial.covered()).anyMatch(gathering.covered::contains)) {
            return;
        }
        if (gathering.heldBytes + partial.byteCount() > memory.pieceBytes() || share().isFull()) {
            pass(gathering);
        }
        Arrays.stream(partial.covered()).forEach(gathering.covered::add);
        gathering.held.add(partial);
        gathering.heldBytes += partial.byteCount();
        share().take(partial.byteCount());
        // A node that hears no ticks must not pile these up.
        boolean isFarAhead = name.tickIndex() > view.tickIndex() + MOST_TICKS_AHEAD;
        if (passIfDue(name, gathering, isFarAhead ? Long.MAX_VALUE : Long.MIN_VALUE)) {
            gatherings.remove(name);
        }
    }

    private boolean passIfDue(Name name, Gathering gathering, long overdueThrough) {
        if (gathering.place == null) {
            gathering.place = placeIn(name.tickIndex(), gathering.lane);
        }
        boolean due = gathering.epochEnd <= overdueThrough
                || (gathering.place != null && gathering.covered.size() >= gathering.place.owedBatches());
        if (due) {
            pass(gathering);
        }
        return due;
    }

    private void pass(Gathering gathering) {
        List<LanePartial> partials = gathering.held;
        long bytes = gathering.heldBytes;
        if (partials.isEmpty()) {
            return;
        }
        gathering.held = new ArrayList<>();
        gathering.heldBytes = 0;
        Supplier<LanePartial> merge = () -> {
            LanePartial merged = LanePartial.merge(partials, pieces -> Engine.combine(gathering.lane, pieces));
            clock.count(Work.MERGED_BYTE, bytes);
            return merged;
        };
        Consumer<LanePartial> then = merged -> {
            share().giveBack(bytes);
            forward(merged, gathering.place);
        };
        // Alerts are only laid end to end, which takes less than a trip to another thread.
        if (partials.size() == 1 || !gathering.lane.hasWindows()) {
            then.accept(merge.get());
        } else {
            queue.submit(merge, then);
        }
    }

    private void forward(LanePartial partial, CombiningTree.@Nullable Place place) {
        Member parent = place == null || place.parent() == CombiningTree.SHARDS ? null : view.member(place.parent());
        if (parent != null && parent.up() && messenger.health().isPrompt(parent.address())) {
            batchesSentUp += partial.covered().length;
            messenger.send(parent.address(), new PartialToCombine(partial));
        } else {
            batchesSentDirect += partial.covered().length;
            mail.send(partial);
        }
    }

    private CombiningTree.@Nullable Place placeIn(long tickIndex, Lane lane) {
        Tick tick = tickIndex <= view.tickIndex() ? ticks.recent(tickIndex) : null;
        Member self = ticks.self();
        if (tick == null || self == null) {
            return null;
        }
        int[] workers = tick.batches().stream()
                .filter(batch -> batch.concerns(lane))
                .mapToInt(batch -> batch.holders()[0])
                .toArray();
        return CombiningTree.placeOf(self.id(), workers);
    }

    private MemoryAccount.Share share() {
        return memory.share(MemoryUse.FOLDS);
    }
}
