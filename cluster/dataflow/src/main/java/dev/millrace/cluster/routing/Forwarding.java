package dev.millrace.cluster.routing;

import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.runtime.SlowSyncs;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of passing a request on. The node that takes it becomes its entry node, and its answer is the client's. A request
 * is run at most once however the network repeats it, or a refusal could not promise that nothing was applied.
 */
final class Forwarding {
    /** A numbered request is safe to send again, so its producer is soon told to. It outlasts a wait for credit. */
    private static final long NUMBERED_PATIENCE_MS = 1500;

    private static final long UNNUMBERED_PATIENCE_MS = 10_000;
    private static final int BYTES_PER_EXTRA_MS = 4000;

    /** One for the copies, and one for the tick. */
    private static final int SYNCED_ROUND_TRIPS = 2;

    /** A busy node still answers probes. One that has said nothing for this long is frozen or dead. */
    private static final long LONGEST_SILENCE_MS = 600;

    private static final long LOOK_GAP_MS = 100;

    enum Reason {
        /** The sender is busy. */
        SPILL,
        /** The receiver has been taking this producer, or is to try it. */
        HOME
    }

    /** How a request comes to a node, and the delay that its sender would have given it. */
    record Leg(Reason reason, int tag, int hops, String sender, double senderDelayMs) {}

    /**
     * The word of the node that took a request.
     *
     * @param next where the producer's next request should go
     * @param delayMs what that node expected as the request came
     */
    record Advice(String next, int tag, double delayMs) {}

    /** It is meant for one start of one node, and serials rise within one start of its sender. */
    record ForwardedIngest(int toIncarnation, int fromIncarnation, long serial, Leg leg, Ingest request)
            implements Bulk {}

    record Declined(ErrorCode code, String message, long retryAfterMs) {}

    record ForwardReply(@Nullable Ack ack, @Nullable Declined declined, Advice advice) {}

    interface Receiver {
        /** Gives what to advise once the reply is complete. */
        Supplier<Advice> receive(Ingest request, Leg leg, CompletableFuture<Ack> reply);
    }

    private record Newest(int incarnation, long serial) {}

    /** A numbered request that has been passed on. */
    private record Awaited(String target, long sentAtMs, Runnable giveUp) {}

    private final Clock clock;
    private final SlowSyncs slowSyncs;
    private final Loop loop;
    private final Messenger messenger;
    private final TickLink ticks;
    private final Receiver receiver;
    private final Map<String, Newest> newestBySender = new HashMap<>();
    private final Map<Long, Awaited> awaitedBySerial = new LinkedHashMap<>();
    private final Pulse watch;
    private long lastSerial;

    Forwarding(Environment environment, Messenger messenger, TickLink ticks, Receiver receiver) {
        clock = environment.clock();
        slowSyncs = environment.diskAccount().slowSyncs();
        loop = environment.loop();
        watch = new Pulse(environment.loop(), LOOK_GAP_MS, this::giveUpOnSilentTargets);
        this.messenger = messenger;
        this.ticks = ticks;
        this.receiver = receiver;
        messenger.answer(ForwardedIngest.class, ForwardReply.class, this::take);
    }

    /** Just before the reply is completed, {@code onSettled} gets the answer, or null if none came. */
    void send(
            Ingest request,
            Leg leg,
            Member self,
            Member target,
            CompletableFuture<Ack> reply,
            Consumer<@Nullable ForwardReply> onSettled) {
        boolean numbered = request.number() != null;
        long serial = ++lastSerial;
        Runnable giveUp = () -> {
            onSettled.accept(null);
            reply.completeExceptionally(Log.inDoubt(target.address(), numbered));
        };
        if (numbered) {
            awaitedBySerial.put(serial, new Awaited(target.address(), clock.steadyMs(), giveUp));
            watch.start();
        }
        messenger.ask(
                target.address(),
                new ForwardedIngest(target.incarnation(), self.incarnation(), serial, leg, request),
                ForwardReply.class,
                (numbered ? NUMBERED_PATIENCE_MS : UNNUMBERED_PATIENCE_MS)
                        + SYNCED_ROUND_TRIPS * slowSyncs.allowanceMs(clock.steadyMs())
                        + request.body().length() / BYTES_PER_EXTRA_MS,
                answer -> {
                    if (numbered && awaitedBySerial.remove(serial) == null) {
                        return;
                    }
                    onSettled.accept(answer);
                    Declined declined = answer.declined();
                    if (declined == null) {
                        reply.complete(Objects.requireNonNull(answer.ack()));
                    } else {
                        reply.completeExceptionally(
                                new MillraceException(declined.code(), declined.message(), declined.retryAfterMs()));
                    }
                },
                () -> {
                    if (!numbered || awaitedBySerial.remove(serial) != null) {
                        giveUp.run();
                    }
                });
    }

    /** Returns whether any request is still awaited. */
    private boolean giveUpOnSilentTargets() {
        for (Map.Entry<Long, Awaited> entry : List.copyOf(awaitedBySerial.entrySet())) {
            Awaited awaited = entry.getValue();
            long silenceMs = Math.min(clock.steadyMs() - awaited.sentAtMs(), messenger.silenceMs(awaited.target()));
            if (silenceMs >= LONGEST_SILENCE_MS
                    && !messenger.health().isPrompt(awaited.target())
                    && awaitedBySerial.remove(entry.getKey()) != null) {
                awaited.giveUp().run();
            } else if (silenceMs >= 2 * LOOK_GAP_MS) {
                messenger.health().suspect(awaited.target());
            }
        }
        return !awaitedBySerial.isEmpty();
    }

    /** One that may be a repeat gets no answer, since the first copy may have been applied. */
    private void take(String from, ForwardedIngest forwarded, Consumer<ForwardReply> reply) {
        Member self = ticks.self();
        if (self == null || self.incarnation() != forwarded.toIncarnation() || !isNew(from, forwarded)) {
            return;
        }
        newestBySender.put(from, new Newest(forwarded.fromIncarnation(), forwarded.serial()));
        ticks.hurry();
        CompletableFuture<Ack> outcome = new CompletableFuture<>();
        Supplier<Advice> advice = receiver.receive(forwarded.request(), forwarded.leg(), outcome);
        loop.whenDone(
                outcome,
                (ack, failure) -> reply.accept(new ForwardReply(
                        ack,
                        failure instanceof MillraceException error
                                ? new Declined(error.code(), error.getMessage(), error.retryAfterMs())
                                : null,
                        advice.get())));
    }

    private boolean isNew(String from, ForwardedIngest forwarded) {
        Newest newest = newestBySender.get(from);
        return newest == null
                || forwarded.fromIncarnation() > newest.incarnation()
                || (forwarded.fromIncarnation() == newest.incarnation() && forwarded.serial() > newest.serial());
    }
}
