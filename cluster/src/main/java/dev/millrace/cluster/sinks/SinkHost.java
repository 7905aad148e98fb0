package dev.millrace.cluster.sinks;

import dev.millrace.cluster.alarms.RaisedAlarms;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Parcel;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.Sinks;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs the sinks that the view gives to this node. While there are none, it does nothing. */
public final class SinkHost implements Ticks.Listener {
    private static final long REVIEW_MS = 50;
    private static final long FIRST_RETRY_MS = 100;
    private static final long LONGEST_RETRY_MS = 5_000;
    private static final long ROOM_WAIT_MS = 10_000;

    /** How many sinks the cluster has in each state, and what became of this node's posts. */
    public record Counts(Map<Sink.State, Long> sinks, long received, long failed) {}

    /** What an {@link Attempt} uses of its node. */
    record Context(
            Loop loop,
            Clock clock,
            Ticks ticks,
            Delivery delivery,
            RaisedAlarms alarms,
            Receivers receivers,
            Consumer<Optional<String>> tally,
            WorkQueue queue,
            PostRoom memory,
            Supplier<OptionalLong> clusterId,
            AlarmLabels labels,
            Berth berth) {
        Context in(Berth other) {
            return new Context(
                    loop, clock, ticks, delivery, alarms, receivers, tally, queue, memory, clusterId, labels, other);
        }

        AlertTerms termsOf(Sink sink) {
            return new AlertTerms(
                    new Seal(
                            clusterId.get().orElseThrow(),
                            sink.query().key(),
                            view().rulesChangedAt(Level8.ALERTS_ARE_SEALED)),
                    sink.givesAlerts() && keepsAlertsFiring() ? sink.target().minFiringMs() : 0,
                    labels.of(sink, view().catalog()));
        }

        /** Whether a key that is not raised may fire, because its raise is recent or its alarm has stopped. */
        boolean keepsAlertsFiring() {
            return view().follows(Level9.ALERTS_KEEP_FIRING);
        }

        ClusterView view() {
            return ticks.view();
        }

        /** The time of the last SHELVE of its alarm that the view has, or 0. */
        long lastOrderFor(Sink sink) {
            return Objects.requireNonNullElse(berth.current(sink), sink).shelvedAt();
        }

        /** Either is called on a later turn of the loop. */
        <T> CompletableFuture<T> replyTo(Consumer<T> then, Consumer<MillraceException> otherwise) {
            CompletableFuture<T> reply = new CompletableFuture<>();
            loop.whenDone(
                    reply,
                    (value, error) -> loop.execute(() -> {
                        if (error == null) {
                            then.accept(value);
                        } else {
                            otherwise.accept((MillraceException) error);
                        }
                    }));
            return reply;
        }

        void post(SinkTarget target, String key, Bytes body, Consumer<Optional<String>> then) {
            loop.whenDone(
                    receivers.post(target, key, body),
                    (refusal, never) -> loop.execute(() -> tally.andThen(then).accept(refusal)));
        }
    }

    private final String address;
    private final Context context;
    private final Pulse review;
    private final Map<String, SinkRun> attempts = new TreeMap<>();
    private final Map<String, Tenure> tenures = new TreeMap<>();
    private final AtomicLong received = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private final Runners runners;
    /** When each last asked, in the order in which they first did. */
    private final Map<String, Long> awaitingRoom = new LinkedHashMap<>();

    private long pastRoomAt;

    public SinkHost(
            Environment environment,
            Ticks ticks,
            Delivery delivery,
            RaisedAlarms alarms,
            Receivers receivers,
            Supplier<OptionalLong> clusterId) {
        address = environment.address();
        context = new Context(
                environment.loop(),
                environment.clock(),
                ticks,
                delivery,
                alarms,
                receivers,
                refusal -> (refusal.isEmpty() ? received : failed).incrementAndGet(),
                environment.newCpuQueue(),
                new PostRoom(environment.memory()),
                clusterId,
                new AlarmLabels(),
                new OwnBerth(ticks, delivery, alarms));
        runners = new Runners(ticks.view());
        review = new Pulse(environment.loop(), REVIEW_MS, this::review);
    }

    public Counts counts() {
        Map<Sink.State, Long> sinks = new TreeMap<>();
        Stream.of(Sink.State.values()).forEach(state -> sinks.put(state, 0L));
        context.view().sinks().all().forEach(sink -> sinks.merge(sink.state(context.view()), 1L, Long::sum));
        return new Counts(sinks, received.get(), failed.get());
    }

    @Override
    public void onTick(Tick tick) {
        for (Change change : tick.changes()) {
            // A new sink has no post in doubt, unless this node is only replaying its creation.
            if (change instanceof Change.SinkDefined defined
                    && context.ticks().self() != null
                    && Optional.ofNullable(
                                    context.view().sinks().get(defined.sink().name()))
                            .filter(sink -> sink.createdAt() == tick.time())
                            .isPresent()) {
                tenures.putIfAbsent(defined.sink().name().key(), new Tenure(context.memory(), false, tick.time()));
            }
        }
        followView();
        attempts.values().forEach(attempt -> attempt.onTick(tick));
    }

    @Override
    public void onViewReplaced() {
        attempts.values().forEach(SinkRun::onViewReplaced);
        runners.forget();
        followView();
    }

    /** Whether that node has some sink, as far as this one knows. */
    public boolean runsAnyOn(String node) {
        return context.view().sinks().all().stream()
                .anyMatch(sink -> runners.of(sink).equals(node));
    }

    /** The move that handed it over has noted any post that is in doubt. */
    private void onHandedOver(Sink sink) {
        if (context.ticks().self() != null && runners.of(sink).equals(address) && !sink.followsMany()) {
            tenureOf(sink).hasNewDoubt = false;
        }
    }

    private Tenure tenureOf(Sink sink) {
        return tenures.computeIfAbsent(
                sink.name().key(),
                any -> new Tenure(context.memory(), true, context.view().time()));
    }

    private void followView() {
        if (context.view().sinks().all().isEmpty()) {
            runners.forget();
        } else {
            review.start();
            if (runners.update(this::onHandedOver)) {
                // At once, so that no attempt takes another step for a sink that has gone to another node.
                attempts.values().forEach(attempt -> attempt.followRunners(address, runners));
            }
        }
    }

    private boolean review() {
        Sinks sinks = context.view().sinks();
        boolean isCurrent = context.ticks().self() != null
                && context.ticks().silenceMs() < Ticks.CUT_OFF_MS
                && context.clusterId().get().isPresent();
        long now = context.view().time();
        Map<String, SinkRun> former = new TreeMap<>(attempts);
        attempts.clear();
        for (Sink sink : sinks.all()) {
            String key = sink.name().key();
            SinkRun attempt = former.get(key);
            if (!isCurrent || !runners.of(sink).equals(address)) {
                Optional.ofNullable(tenures.get(key)).ifPresent(tenure -> {
                    tenure.hasNewDoubt = true;
                    tenure.episodes.forget();
                });
                continue;
            }
            Tenure tenure = tenureOf(sink);
            tenure.lastRanAt = now;
            tenure.episodes.sweep(context);
            if (attempt != null && attempt.isStillFor(sink)) {
                attempts.put(key, former.remove(key));
                attempt.proceed();
            } else if (!tenure.isPosting() && mayBegin(sink)) {
                SinkRun next = sink.followsMany()
                        ? new PatternAttempt(context, sink, tenure)
                        : new Attempt(context, sink, tenure);
                attempts.put(key, next);
                tenure.episodes.prepare(context, sink);
                next.followRunners(address, runners);
                next.start();
            } else if (!tenure.isPosting() && hasRested(sink)) {
                Vigil.beginIfDue(context, sink, tenure);
            }
        }
        former.values().forEach(SinkRun::close);
        tenures.values().removeIf(tenure -> {
            boolean hasLapsed = now - tenure.lastRanAt > AlertTerms.LEAST_LEASE_MS && !tenure.isPosting();
            tenure.charge(!hasLapsed);
            return hasLapsed;
        });
        return !sinks.all().isEmpty() || !tenures.isEmpty();
    }

    private boolean mayBegin(Sink sink) {
        Parcel earlier = sink.progress().parcel();
        return !sink.paused()
                && (sink.obstacle(context.view().catalog()).isEmpty() || owesLateLoss(sink))
                && hasRested(sink)
                && (earlier == null
                        || earlier.length() <= 3 * PostRoom.ASSURED_BYTES
                        || !context.memory().isFull()
                        || takesTurnPastRoom(sink));
    }

    private boolean hasRested(Sink sink) {
        Sink.Failure failure = sink.failure();
        return failure == null || context.view().time() - failure.lastAt() >= retryAfterMs(failure.count());
    }

    /** For a sink that waits. */
    private boolean owesLateLoss(Sink sink) {
        Tenure tenure = tenureOf(sink);
        long version = context.view().sourceLosses().version();
        long movedAt = sink.progress().movedAt();
        if (sink.target().lacksSecret() || (tenure.toldLossVersion == version && tenure.toldAtMove == movedAt)) {
            return false;
        } else if (sink.progress().parcel() != null
                || LateLosses.nextFor(sink, context.berth().notesOf(sink).told(), context.view())
                        .isPresent()) {
            return true;
        }
        tenure.toldLossVersion = version;
        tenure.toldAtMove = movedAt;
        return false;
    }

    /** Other sinks' shelves may keep the room full for good. So now and then, the one that has waited longest goes on all the same. */
    private boolean takesTurnPastRoom(Sink sink) {
        long now = context.view().time();
        String key = sink.name().key();
        awaitingRoom.put(key, now);
        awaitingRoom.values().removeIf(askedAt -> now - askedAt > ROOM_WAIT_MS);
        if (now - pastRoomAt < ROOM_WAIT_MS
                || !awaitingRoom.keySet().iterator().next().equals(key)) {
            return false;
        }
        awaitingRoom.remove(key);
        pastRoomAt = now;
        return true;
    }

    private static long retryAfterMs(int failures) {
        return Math.min(LONGEST_RETRY_MS, FIRST_RETRY_MS << Math.min(failures - 1, Integer.SIZE));
    }
}
