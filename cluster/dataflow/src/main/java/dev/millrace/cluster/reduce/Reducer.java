package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import java.util.List;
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
    private final Benches benches;
    private final NavigableMap<Hand, Reduction> reductions = new TreeMap<>(Hand.OLDEST_FIRST);

    /** Hands that have gone out are kept only in case a replica has missed them. */
    private final NavigableMap<Hand, LanePartial> sent = new TreeMap<>(Hand.OLDEST_FIRST);

    private long sentBytes;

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
        benches = new Benches(environment);
        messenger.on(Hand.HandToReduce.class, (from, dealt) -> take(dealt.hand(), dealt.partial()));
        messenger.answer(
                Hand.AskAboutHand.class, Hand.Progress.class, (from, ask, reply) -> reply.accept(answer(from, ask)));
    }

    public long batchesTaken() {
        return batchesTaken;
    }

    @Override
    public void onTick(Tick tick) {
        if (Hand.areVoidedBy(tick)) {
            onViewReplaced();
        }
        Member self = ticks.self();
        if (self != null) {
            view.lanes().forEach(lane -> follow(lane, lane.epochEnd(tick.acceptedAt()), self));
        }
        previousTime = tick.time();
        if (!reductions.isEmpty() || !sent.isEmpty()) {
            expectBatchesOf(tick);
            reductions.entrySet().removeIf(entry -> !isOfUse(entry.getKey(), entry.getValue()));
            new TreeMap<>(reductions).forEach(this::advance);
            while (!sent.isEmpty() && view.routes().isOver(sent.firstKey().epochEnd())) {
                sentBytes -= sent.pollFirstEntry().getValue().byteCount();
            }
            recount();
        }
    }

    @Override
    public void onViewReplaced() {
        previousTime = Long.MAX_VALUE;
        reductions.clear();
        forgetSent();
    }

    /** Takes up this node's hands of the epoch, if the tick is its first. */
    private void follow(Lane lane, long end, Member self) {
        RoutePlan plan = view.routes().of(lane, end);
        if (previousTime > lane.epochStart(end - 1) || !plan.memberIds().contains(self.id())) {
            return;
        }
        for (RoutePlan.Way way : plan.waysOf(lane)) {
            for (int index = 0; index < way.hands(); index++) {
                if (plan.reducersOf(way, index).contains(self.id())) {
                    reductions
                            .computeIfAbsent(Hand.of(way, end, index), Reduction::new)
                            .follow();
                    ticks.hurry();
                }
            }
        }
    }

    private void expectBatchesOf(Tick tick) {
        List<BatchRef> batches = BatchRef.allOf(tick);
        reductions.forEach((hand, reduction) -> {
            if (hand.epochEnd() == hand.lane().epochEnd(tick.acceptedAt())) {
                batches.stream()
                        .filter(ref -> ref.batch().concerns(hand.lane()))
                        .forEach(reduction::expect);
            }
        });
    }

    /** A partial may come before its epoch's first tick does. */
    private boolean isOfUse(Hand hand, Reduction reduction) {
        return view.routes().isNear(hand.epochEnd())
                && !reduction.isNeedlessAt(view.time())
                && (reduction.isFollowed() || view.time() <= hand.lane().epochStart(hand.epochEnd() - 1));
    }

    /** A node that has only just been chosen may be getting its ticks a few at a time, and not know yet. */
    private void take(Hand hand, LanePartial partial) {
        if (sent.containsKey(hand)) {
            return;
        }
        ticks.hurry();
        Reduction reduction = reductions.computeIfAbsent(hand, Reduction::new);
        if (isOfUse(hand, reduction) && makeRoom(partial.byteCount())) {
            batchesTaken += partial.covered().length;
            reduction.offer(partial);
            advance(hand, reduction);
        } else {
            reductions.remove(hand);
        }
        recount();
    }

    private boolean makeRoom(long bytes) {
        if (!room.fits(bytes)) {
            forgetSent();
        }
        return room.fits(bytes);
    }

    private void forgetSent() {
        sent.clear();
        sentBytes = 0;
        recount();
    }

    /** Alerts are only laid end to end. */
    private void advance(Hand hand, Reduction reduction) {
        List<Hand.Contents> contents = reduction.takeMerge(view.time());
        if (contents.isEmpty()) {
            return;
        }
        long parsedBytes = hand.lane().hasWindows() ? bytesIn(contents) : 0;
        benches.run(parsedBytes, () -> merge(hand.lane(), contents), merged -> {
            if (reductions.get(hand) == reduction) {
                reduction.onMerged(merged);
                LanePartial result = reduction.result();
                if (result == null) {
                    advance(hand, reduction);
                } else {
                    mail.send(result, theirs -> new Hand.HandReduced(hand, theirs));
                    reductions.remove(hand);
                    sent.put(hand, result);
                    sentBytes += result.byteCount();
                }
                recount();
            }
        });
    }

    private static long bytesIn(List<Hand.Contents> contents) {
        return contents.stream().mapToLong(Hand.Contents::byteCount).sum();
    }

    private Hand.Contents merge(Lane lane, List<Hand.Contents> contents) {
        Hand.Contents merged = Hand.Contents.merge(lane, contents);
        clock.count(Work.MERGED_BYTE, bytesIn(contents));
        clock.count(Work.FINISHED_BYTE, merged.byteCount());
        return merged;
    }

    private Hand.Progress answer(String asker, Hand.AskAboutHand ask) {
        Hand hand = ask.hand();
        LanePartial result = sent.get(hand);
        if (result == null) {
            Reduction reduction = Objects.requireNonNullElseGet(reductions.get(hand), () -> new Reduction(hand));
            boolean isAble = isOfUse(hand, reduction) && view.time() >= ask.time() - MOST_LAG_MS;
            return new Hand.Progress(
                    isAble ? Hand.State.WORKING : Hand.State.UNABLE,
                    reduction.lacking().toLongArray());
        }
        if (!ask.resent().isEmpty()) {
            messenger.send(asker, new Hand.HandReduced(hand, result.only(ask.resent()::contains)));
        }
        return new Hand.Progress(Hand.State.SENT, new long[0]);
    }

    private void recount() {
        room.resize(sentBytes
                + reductions.values().stream().mapToLong(Reduction::heldBytes).sum());
    }
}
