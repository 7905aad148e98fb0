package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ReducerPlan;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Merges the hands that the plan gives this node, and sends each to the replicas. It takes up only epochs whose every tick it has heard. */
public final class Reducer implements Ticks.Listener {
    /** A reducer whose ticks are this far behind the asker's is not worth waiting for. */
    private static final long MOST_LAG_MS = 200;

    private final Messenger messenger;
    private final TickLink ticks;
    private final ClusterView view;
    private final ShardMail mail;
    private final Clock clock;
    private final HandRoom room;
    private final Map<Lane, WorkQueue> queues = new EnumMap<>(Lane.class);
    private final NavigableMap<Hand, Reduction> reductions = new TreeMap<>(Hand.OLDEST_FIRST);

    /** Of the tick before, if this node heard it. */
    private long previousTime = Long.MAX_VALUE;

    private long batchesTaken;

    public Reducer(Environment environment, Messenger messenger, TickLink ticks, ShardMail mail) {
        this.messenger = messenger;
        this.ticks = ticks;
        this.mail = mail;
        view = ticks.view();
        clock = environment.clock();
        room = new HandRoom(environment.memory());
        ReducerPlan.LANES.forEach(lane -> queues.put(lane, environment.newCpuQueue()));
        messenger.on(Hand.DealtHand.class, (from, dealt) -> take(dealt.hand(), dealt.partial()));
        messenger.answer(
                Hand.AskReducer.class, Hand.Progress.class, (from, ask, reply) -> reply.accept(answer(from, ask)));
    }

    public long batchesTaken() {
        return batchesTaken;
    }

    @Override
    public void onTick(Tick tick) {
        if (Hand.areVoidedBy(tick)) {
            onViewReplaced();
        }
        ReducerPlan.LANES.forEach(lane -> read(tick, lane));
        previousTime = tick.time();
        if (!reductions.isEmpty()) {
            reductions.entrySet().removeIf(entry -> !isOfUse(entry.getKey(), entry.getValue()));
            reductions.forEach(this::advance);
            recount();
        }
    }

    @Override
    public void onViewReplaced() {
        previousTime = Long.MAX_VALUE;
        reductions.clear();
        recount();
    }

    private void read(Tick tick, Lane lane) {
        long end = lane.epochEnd(tick.acceptedAt());
        ReducerPlan plan = view.reducers().of(lane, end);
        Member self = ticks.self();
        for (int index = 0; index < plan.handsOf(lane); index++) {
            if (previousTime <= lane.epochStart(end - 1)
                    && self != null
                    && plan.reducersOf(index).contains(self.id())) {
                reductions
                        .computeIfAbsent(new Hand(lane, end, index, plan.handsOf(lane)), Reduction::new)
                        .follow();
                ticks.hurry();
            }
        }
        reductions.forEach((hand, reduction) -> {
            if (hand.lane() == lane && hand.epochEnd() == end) {
                BatchRef.allOf(tick).stream()
                        .filter(ref -> ref.batch().concerns(lane))
                        .forEach(reduction::expect);
            }
        });
    }

    /** A partial may come before its epoch's first tick does. */
    private boolean isOfUse(Hand hand, Reduction reduction) {
        return view.reducers().isNear(hand.epochEnd())
                && (reduction.isFollowed() || view.time() <= hand.lane().epochStart(hand.epochEnd() - 1));
    }

    private void take(Hand hand, LanePartial partial) {
        Reduction reduction = reductions.computeIfAbsent(hand, Reduction::new);
        if (isOfUse(hand, reduction) && makeRoom(partial.byteCount(), reduction)) {
            batchesTaken += partial.covered().length;
            reduction.offer(partial);
            advance(hand, reduction);
        } else {
            reductions.remove(hand);
        }
        recount();
    }

    /** A hand that has gone out is kept only in case a replica has missed it. */
    private boolean makeRoom(long bytes, Reduction wanting) {
        if (!room.fits(bytes)) {
            reductions.values().removeIf(other -> other != wanting && other.result() != null);
            recount();
        }
        return room.fits(bytes);
    }

    private void advance(Hand hand, Reduction reduction) {
        List<Hand.Contents> contents = reduction.takeMerge(view.time());
        if (contents.isEmpty()) {
            return;
        }
        Objects.requireNonNull(queues.get(hand.lane())).submit(() -> merge(hand.lane(), contents), merged -> {
            if (reductions.get(hand) == reduction) {
                reduction.onMerged(merged);
                Hand.ReducedHand result = reduction.result();
                if (result != null) {
                    mail.send(result.partial(), theirs -> new Hand.ReducedHand(hand, result.origins(), theirs));
                }
                advance(hand, reduction);
                recount();
            }
        });
    }

    private Hand.Contents merge(Lane lane, List<Hand.Contents> contents) {
        Hand.Contents merged = Hand.Contents.merge(lane, contents);
        clock.count(
                Work.MERGED_BYTE,
                contents.stream().mapToLong(Hand.Contents::byteCount).sum());
        clock.count(Work.FINISHED_BYTE, merged.byteCount());
        return merged;
    }

    private Hand.Progress answer(String asker, Hand.AskReducer ask) {
        Hand hand = ask.hand();
        Reduction reduction = Objects.requireNonNullElseGet(reductions.get(hand), () -> new Reduction(hand));
        Hand.ReducedHand result = reduction.result();
        if (result == null) {
            boolean isAble = isOfUse(hand, reduction) && view.time() >= ask.time() - MOST_LAG_MS;
            return new Hand.Progress(
                    isAble ? Hand.State.WORKING : Hand.State.UNABLE,
                    reduction.lacking().toLongArray());
        }
        if (!ask.resent().isEmpty()) {
            messenger.send(
                    asker,
                    new Hand.ReducedHand(
                            hand, result.origins(), result.partial().only(ask.resent()::contains)));
        }
        return new Hand.Progress(Hand.State.SENT, new long[0]);
    }

    private void recount() {
        room.resize(reductions.values().stream().mapToLong(Reduction::heldBytes).sum());
    }
}
