package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.batches.BatchSource.Fetched;
import dev.millrace.cluster.log.batches.Batches.FetchBatch;
import dev.millrace.cluster.log.segments.AskInTurn;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.TickBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks for a batch on the other nodes: where it should be, by way of a node that can reach those, and at last everywhere. */
final class BatchSearch {
    private static final long TIMEOUT_MS = 700;
    /** A large batch gets this much longer to arrive. */
    private static final int ROWS_PER_EXTRA_MS = 200;

    /** A node that the leader hears, and that has owed this one an answer for so long, is behind a broken link. */
    private static final long OUT_OF_REACH_MS = 1500;

    private static final int MOST_RELAYS = 4;

    /** Whoever still needs a batch asks again well within this. */
    private static final long MISSED_FOR_MS = 15_000;

    private record Miss(TickBatch batch, String stream, long time) {}

    /** Asks the receiver to fetch it from these nodes, which the sender cannot reach. */
    record RelayBatch(FetchBatch request, long timeoutMs, List<String> sources) {}

    private final Messenger messenger;
    private final ClusterView view;
    private final AskInTurn inTurn;

    /** Where on the ring relays are looked for. It stays while one of them delivers. */
    private int firstRelay;

    private @Nullable Miss lastMiss;

    BatchSearch(Messenger messenger, ClusterView view) {
        this.messenger = messenger;
        this.view = view;
        inTurn = new AskInTurn(messenger, view);
        messenger.answer(
                RelayBatch.class,
                Fetched.class,
                (from, relay, reply) -> inTurn.ask(
                        relay.sources().stream()
                                .filter(source -> view.member(source) != null && !isOutOfReach(source))
                                .toList(),
                        question(relay.request(), relay.timeoutMs()),
                        reply,
                        allDenied -> reply.accept(new Fetched.Unreachable())));
    }

    void find(TickBatch batch, Consumer<Fetched> then) {
        String stream = view.derived().describe(batch.streamId(), view.catalog());
        search(batch, fetched -> {
            if (fetched instanceof Fetched.Unreachable) {
                lastMiss = new Miss(batch, stream, view.time());
            } else if (lastMiss != null && lastMiss.batch.id().equals(batch.id())) {
                lastMiss = null;
            }
            then.accept(fetched);
        });
    }

    /** Asks only those that should have it, and no more once one has found it too long. */
    void findIfWithin(int mostBytes, TickBatch batch, Consumer<Fetched> then) {
        inTurn.ask(
                Placement.likelySourcesOf(batch, view).stream()
                        .filter(source -> source.up() && !isOutOfReach(source.address()))
                        .map(Member::address)
                        .toList(),
                new AskInTurn.Question<>(
                        new Batches.FetchShortBatch(requestFor(batch), mostBytes),
                        Fetched.class,
                        timeoutMsFor(batch),
                        reply -> !(reply instanceof Fetched.Gone),
                        Fetched.Gone.class::isInstance),
                then,
                allDenied -> then.accept(new Fetched.Unreachable()));
    }

    /** Null unless a search has lately failed, and a holder is down. */
    @Nullable
    String problem() {
        if (lastMiss == null || view.time() - lastMiss.time > MISSED_FOR_MS) {
            return null;
        }
        String advice = Redundancy.adviceOnSilent(Placement.likelySourcesOf(lastMiss.batch, view), view);
        return advice == null
                ? null
                : "it can reach no copy of some records of " + lastMiss.stream + ", such as at offset "
                        + lastMiss.batch.firstOffset() + ", so any results that need them wait. " + advice;
    }

    private FetchBatch requestFor(TickBatch batch) {
        return new FetchBatch(
                batch.id(), view.catalog().stream(batch.streamId()).retentionMs());
    }

    private static long timeoutMsFor(TickBatch batch) {
        return TIMEOUT_MS + batch.rowCount() / ROWS_PER_EXTRA_MS;
    }

    private void search(TickBatch batch, Consumer<Fetched> then) {
        FetchBatch request = requestFor(batch);
        long timeoutMs = timeoutMsFor(batch);
        List<Member> likely = Placement.likelySourcesOf(batch, view);
        List<String> cutOff = likely.stream()
                .filter(source -> source.up() && isOutOfReach(source.address()))
                .map(Member::address)
                .toList();
        List<String> direct = likely.stream()
                .filter(source -> mayAnswer(source) && !cutOff.contains(source.address()))
                // A batch is mostly wanted because its entry node is in trouble, which this node may not know yet.
                .sorted(Comparator.comparing(source -> source.id() == batch.holders()[0]))
                .map(Member::address)
                .toList();
        AskInTurn.Question<Fetched> question = question(request, timeoutMs);
        inTurn.ask(
                direct,
                question,
                then,
                denied -> askRelays(new RelayBatch(request, timeoutMs, cutOff), then, () -> {
                    boolean allDenied = denied && direct.size() == likely.size();
                    askTheRest(Placement.otherSourcesOf(batch, view, likely), question, allDenied, then);
                }));
    }

    private void askRelays(RelayBatch request, Consumer<Fetched> then, Runnable otherwise) {
        if (request.sources().isEmpty()) {
            otherwise.run();
            return;
        }
        List<Member> ring = new ArrayList<>(view.members());
        Collections.rotate(ring, -firstRelay);
        List<String> relays = ring.stream()
                .filter(Member::up)
                .map(Member::address)
                .filter(relay -> !relay.equals(messenger.address()) && !isOutOfReach(relay))
                .limit(MOST_RELAYS)
                .toList();
        int triedFrom = firstRelay;
        inTurn.askWidely(relays, question(request, 2 * request.timeoutMs()), then, allDenied -> {
            firstRelay = (triedFrom + MOST_RELAYS) % view.members().size();
            otherwise.run();
        });
    }

    private void askTheRest(
            List<Member> others, AskInTurn.Question<Fetched> question, boolean deniedSoFar, Consumer<Fetched> then) {
        List<String> asked = others.stream()
                .filter(BatchSearch::mayAnswer)
                .map(Member::address)
                .toList();
        inTurn.askWidely(
                asked,
                question,
                then,
                denied -> then.accept(
                        deniedSoFar && denied && asked.size() == others.size()
                                ? new Fetched.Gone()
                                : new Fetched.Unreachable()));
    }

    private boolean isOutOfReach(String address) {
        return messenger.health().expectedDelayMs(address) > OUT_OF_REACH_MS
                && messenger.silenceMs(address) > OUT_OF_REACH_MS;
    }

    /** Every fetch would wait out those that have left. One that returns is soon up again. */
    private static boolean mayAnswer(Member member) {
        return member.up() || member.isActive();
    }

    private static AskInTurn.Question<Fetched> question(Record request, long timeoutMs) {
        return new AskInTurn.Question<>(
                request, Fetched.class, timeoutMs, Fetched.Found.class::isInstance, Fetched.Gone.class::isInstance);
    }
}
