package dev.millrace.cluster.routing;

import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.admission.RequestMemory;
import dev.millrace.cluster.log.HoldUps;
import dev.millrace.cluster.log.Turn;
import dev.millrace.cluster.routing.Forwarding.Advice;
import dev.millrace.cluster.routing.Forwarding.Leg;
import dev.millrace.cluster.routing.Forwarding.Reason;
import dev.millrace.cluster.routing.Producers.Producer;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Pipelining;
import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way in. A request is taken here or passed on unread, and its producer is told where to send the next. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure goes to whoever holds the reply.
public final class Entrance {
    private static final int MOST_HOPS = 4;
    private static final int LARGEST_PASSED_BYTES = 4 << 20;

    /** What a request that got no answer says of the delay at the node that it was passed to. */
    private static final double SILENT_DELAY_MS = 1000;

    /** Requests that follow each other keep to one way for this long, since a change of way waits for a reply. */
    private static final long LEAST_STAY_MS = 100;

    /** For so long after a 429, those that would rather be refused than late keep to it until none is under way. */
    private static final long OVERLOAD_LASTS_MS = 1000;

    private static final long FULL_MEMORY_MS = 5000;

    private static final Leg FROM_CLIENT = new Leg(Reason.HOME, Homes.NO_TAG, 0, "", 0);

    private final String address;
    private final Clock clock;
    private final Loop loop;
    private final TickLink ticks;
    private final HoldUps holdUps;
    private final LocalEntry local;
    private final RequestMemory memory;
    private final Homes homes;
    private final PeerHealth peers;
    private final Producers producers;
    private final Occupancy occupancy;
    private final Router router;
    private final Forwarding forwarding;
    private final Overtaking overtaking;

    /** By address, until when a peer is taken to have no room on its disk. Never iterated. */
    private final Map<String, Long> fullUntilMs = new HashMap<>();

    private long overloadedUntilMs = Long.MIN_VALUE;
    private int newcomers;
    private long rowsRunHere;
    private long rowsRoutedOn;
    private long rowsRunForOthers;

    public Entrance(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            HoldUps holdUps,
            LocalEntry local,
            RequestMemory memory,
            Function<Router.Context, Router> rule) {
        this.ticks = ticks;
        this.holdUps = holdUps;
        this.local = local;
        this.memory = memory;
        address = environment.address();
        clock = environment.clock();
        loop = environment.loop();
        homes = new Homes(ticks.view(), address);
        peers = messenger.health();
        occupancy = new Occupancy(clock, environment.cpuCount());
        producers = new Producers(environment, homes, occupancy);
        router = rule.apply(
                new Router.Context(environment, messenger, ticks, homes, this::delayAt, occupancy, local::delayMs));
        overtaking = new Overtaking(clock, messenger.headway(), () -> local.delayMs() <= PeerHealth.STUCK_MS);
        ticks.addListener(overtaking);
        forwarding = new Forwarding(environment, messenger, ticks, this::route);
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void ingest(Ingest request, CompletableFuture<Ack> reply) {
        ProducerNumber number = request.number();
        if (number != null
                && number.condition() instanceof Condition.Lost
                && !ticks.view().follows(Level8.PRODUCERS_CAN_TELL_OF_A_LOSS)) {
            reply.completeExceptionally(
                    ticks.view().time() == 0
                            ? new MillraceException(ErrorCode.UNAVAILABLE, "this node is starting; nothing was applied")
                            : new MillraceException(
                                    ErrorCode.BAD_REQUEST,
                                    "a loss can be reported only once the upgrade to release 0.5.0 is finalized"));
            return;
        }
        route(request, FROM_CLIENT, reply);
    }

    /** See {@link dev.millrace.cluster.access.NodeApi#noteStripe}. */
    public void noteStripe(ProducerNumber number) {
        Producer producer = ticks.view().ordersFollowers() ? producers.of(number) : null;
        if (producer != null) {
            producer.noteStripe(number.sequence());
        }
    }

    /** See {@link dev.millrace.cluster.access.NodeApi#noteFollower}. */
    public void noteFollower(ProducerNumber number) {
        Producer producer = producers.of(number);
        if (producer != null) {
            producer.noteThatItFollows();
        }
    }

    /** See {@link dev.millrace.cluster.access.NodeApi#nextNode}. Safe from any thread. */
    public @Nullable String nextNode(ProducerNumber number, boolean follows) {
        return producers.nextNode(number, follows);
    }

    /** See {@link dev.millrace.cluster.access.NodeApi#takeSecondNode}. Safe from any thread. */
    public @Nullable String takeSecondNode(ProducerNumber number) {
        return producers.takeSecondNode(number);
    }

    /** See {@link dev.millrace.cluster.access.NodeApi#firstHome}. */
    public String firstHome() {
        return homes.forNewcomer(newcomers++);
    }

    public StepCounts counts() {
        return new StepCounts("ingest", rowsRunHere, rowsRoutedOn, rowsRunForOthers);
    }

    private Supplier<Advice> route(Ingest request, Leg leg, CompletableFuture<Ack> reply) {
        if (leg.reason() == Reason.SPILL) {
            peers.onRelieved(leg.sender(), leg.senderDelayMs());
        }
        Arrival arrival = new Arrival(leg, request, reply);
        arrival.begin(request);
        return arrival;
    }

    private double delayAt(String peer) {
        return isFull(peer) ? SILENT_DELAY_MS : peers.workDelayMs(peer, local.copyDelayMs());
    }

    /** Whether it has stopped answering, is far slower than the others, or has just had no room on its disk. */
    private boolean isUnfit(Member peer) {
        return isFull(peer.address()) || peers.untoldDelayMs(peer.address(), local.copyDelayMs()) > PeerHealth.SLACK_MS;
    }

    private boolean isFull(String peer) {
        return clock.steadyMs() < fullUntilMs.getOrDefault(peer, Long.MIN_VALUE);
    }

    private double weightOf(Ingest request) {
        return occupancy.weightOf(local.cpuMsOf(request), request.body().length());
    }

    private static long memoryFor(Ingest request) {
        return (long) request.body().length() + Admission.REQUEST_OVERHEAD_BYTES;
    }

    private void noteOverload(@Nullable Throwable failure) {
        if (failure instanceof MillraceException refusal && refusal.code() == ErrorCode.OVERLOADED) {
            overloadedUntilMs = clock.steadyMs() + OVERLOAD_LASTS_MS;
        }
    }

    private static int newRowsIn(Ack ack) {
        return ack.duplicate() ? 0 : ack.accepted();
    }

    /** One request's stay at this node. It keeps the body only while it is passed on, so that one which is taken here can be collected young. */
    private final class Arrival implements Supplier<Advice> {
        private final Leg leg;
        private final @Nullable Producer producer;
        private final Pipeline.@Nullable Place place;
        private final CompletableFuture<Ack> reply;
        private final Router.Job job;
        private final boolean isStriped;
        private @Nullable Advice heard;

        Arrival(Leg leg, Ingest request, CompletableFuture<Ack> reply) {
            ProducerNumber number = request.number();
            this.leg = leg;
            this.reply = reply;
            producer = producers.of(number);
            place = producer != null && number != null && number.goesByNumber()
                    ? producer.pipeline().enter(number, reply)
                    : null;
            if (producer != null) {
                producer.hearTag(leg.tag());
            }
            isStriped = producer != null
                    && number != null
                    && producer.isStriped(number.sequence())
                    && leg.hops() == 0
                    && request.body().length() >= Pipelining.LEAST_STRIPED_BYTES;
            boolean followsAnother = number != null && number.after().isPresent();
            job = new Router.Job(
                    producer == null ? leg.tag() : producer.tag(),
                    leg.hops(),
                    local.delayMs(),
                    local.blame(),
                    local.isSlight(request),
                    producer != null
                            && producer.follows()
                            && leg.hops() == 0
                            && (followsAnother || !local.copiesSlowly()));
        }

        @Override
        public Advice get() {
            if (heard != null) {
                return heard;
            }
            String next = producer == null ? null : producer.elsewhere();
            return new Advice(
                    Objects.requireNonNullElse(next, address),
                    producer == null ? job.tag() : producer.tag(),
                    router.advertised(job.ownDelayMs()));
        }

        /** Only a client's requests pass each other. While one waits for a request that its client has yet to send, it is not held up here. */
        void begin(Ingest request) {
            if (place != null && place.isEarly() && isStriped) {
                place.goAhead();
                joinLine(request);
            } else if (place != null && place.isEarly() && leg.hops() == 0) {
                hold(request, place::afterArrival, () -> joinLine(request));
            } else {
                joinLine(request);
            }
        }

        private void joinLine(Ingest request) {
            if (leg.hops() == 0) {
                holdUps.watch(request.stream(), request.number(), request.body().length(), reply);
            }
            if (place != null && place.followsUnrouted()) {
                hold(request, place::afterRouting, () -> route(request));
            } else {
                route(request);
            }
        }

        /** It takes no credit, which the request that it waits for may need. Without memory it does not wait. */
        private void hold(Ingest request, Consumer<Runnable> until, Runnable then) {
            long bytes = memoryFor(request);
            if (memory.tryTake(bytes, Priority.LOW)) {
                until.accept(() -> {
                    memory.giveBack(bytes);
                    then.run();
                });
            } else {
                then.run();
            }
        }

        private void route(Ingest request) {
            if (ticks.silenceMs() >= ticks.cutOffMs()) {
                // Before admission, whose 429 would come from an old view, and tell the client to try here again.
                reply.completeExceptionally(new MillraceException(
                        ErrorCode.UNAVAILABLE,
                        "this node has had no tick for 2 s; nothing was applied, so send it to another node"));
                return;
            }
            boolean hasTurnedHeavy =
                    producer != null && producer.weigh(request.body().length(), weightOf(request));
            Way best = bestWay(request);
            if (producer == null || best.to() != null) {
                goInOrder(request, best);
                return;
            }
            Router.Motive motive = costsAHop(producer) ? null : router.motiveToSendAway(job);
            if (motive != null && (motive != Router.Motive.ESCAPE || !producer.isUnread())) {
                producer.seekHome(router, motive);
            } else if (hasTurnedHeavy) {
                seekBetterHome(producer);
            }
            if (producer.isMoving() && mayPass(request) && local.wouldWait(request)) {
                hold(request, producer::afterSearch, () -> goInOrder(request, wayAfter(producer)));
            } else {
                goInOrder(request, best);
            }
        }

        /** A request that would wait for credit here goes ahead to its producer's new home. */
        private Way wayAfter(Producer moved) {
            return new Way(moved.isOnItsWayOut() ? takerOf(moved) : null, Reason.HOME, clock.steadyMs());
        }

        /** Stripes would only be gathered again. */
        private void seekBetterHome(Producer taken) {
            if (!isStriped && (!costsAHop(taken) || !router.isHomeEnough(taken.tag(), taken.sendsLittle()))) {
                taken.seekHome(router, Router.Motive.GATHERING);
            }
        }

        private void goInOrder(Ingest request, Way best) {
            Way before = place == null ? null : place.wayBefore();
            if (place == null || before == null) {
                go(request, best);
            } else if (best.leadsWhere(before) || mayKeepTo(before, request)) {
                go(request, before);
            } else {
                hold(request, place::afterAnswer, () -> go(request, best.from(clock.steadyMs())));
            }
        }

        private Way bestWay(Ingest request) {
            if (!mayPass(request)) {
                return Way.here(clock.steadyMs());
            }
            Member taker = leg.hops() == 0 && local.isDiskFull() ? nodeWithRoom() : usualTaker();
            return taker != null
                    ? new Way(taker, Reason.HOME, clock.steadyMs())
                    : new Way(haveTicksStalled() ? null : router.choose(job), Reason.SPILL, clock.steadyMs());
        }

        /** Requests then wait on every node, and a change of way would only add its wait for a reply. */
        private boolean haveTicksStalled() {
            return ticks.silenceMs() > Topology.IDLE_TICK_MS + PeerHealth.SLACK_MS;
        }

        private boolean mayPass(Ingest request) {
            return ticks.self() != null
                    && (!isStriped || local.isDiskFull())
                    && leg.hops() < MOST_HOPS
                    && request.body().length() <= LARGEST_PASSED_BYTES;
        }

        private boolean mayKeepTo(Way way, Ingest request) {
            Member to = way.to();
            long nowMs = clock.steadyMs();
            boolean isInOverload = !request.client().prefersToWait() && nowMs < overloadedUntilMs;
            return (nowMs - way.sinceMs() < LEAST_STAY_MS || isInOverload)
                    && (to == null ? !local.isDiskFull() : mayPass(request) && !isUnfit(to));
        }

        private void go(Ingest request, Way way) {
            MillraceException refusal = place == null ? null : place.refusal();
            if (refusal != null) {
                reply.completeExceptionally(refusal);
                return;
            }
            Member self = ticks.self();
            Member to = way.to();
            // At the lowest priority, so that what is passed on leaves room for what must be taken here.
            if (self != null && to != null && memory.tryTake(memoryFor(request), Priority.LOW)) {
                noteWay(way);
                pass(request, self, to, way.reason());
            } else {
                noteWay(to == null ? way : Way.here(clock.steadyMs()));
                take(request, reply);
            }
        }

        private void noteWay(Way way) {
            if (place != null) {
                place.onRouted(way);
            }
        }

        /** Where this node sends a producer that does not go there by itself. */
        private @Nullable Member usualTaker() {
            if (producer == null || producer.elsewhere() == null || !costsAHop(producer)) {
                return null;
            }
            Member taker = takerOf(producer);
            boolean comesBack =
                    taker == null || (producer.takeReview() && router.isHomeEnough(job.tag(), producer.sendsLittle()));
            if (comesBack) {
                producer.moveTo(null);
                return null;
            }
            return taker;
        }

        /** The node that the producer has been sent to, if that is still fit to take it. */
        private @Nullable Member takerOf(Producer sent) {
            String elsewhere = sent.elsewhere();
            Member taker = elsewhere == null ? null : ticks.view().member(elsewhere);
            return taker != null && homes.isSound(taker) && !isUnfit(taker) ? taker : null;
        }

        /** The next in order of id, so that the producers of several full nodes do not all meet on one. */
        private @Nullable Member nodeWithRoom() {
            int own = Objects.requireNonNull(ticks.self()).id();
            return homes.sound().stream()
                    .filter(member -> member.id() != own && !isUnfit(member))
                    .min(Comparator.comparingInt(member -> Math.floorMod(member.id() - own, Integer.MAX_VALUE)))
                    .orElse(null);
        }

        private boolean costsAHop(Producer sender) {
            return leg.hops() == 0 && !sender.follows();
        }

        private void pass(Ingest request, Member self, Member to, Reason reason) {
            long bytes = memoryFor(request);
            PeerHealth.Errand errand = peers.onWorkSent(to.address());
            CompletableFuture<Ack> passed = new CompletableFuture<>();
            Copies copies = new Copies(reply);
            if (place != null && leg.hops() == 0 && router.races()) {
                long usualMs = ticks.view().tickPeriodMs() + Math.round(2 * local.copyDelayMs());
                overtaking.watch(passed, clock.steadyMs() + usualMs + PeerHealth.SLACK_MS, bytes, () -> {
                    copies.addOne();
                    takeCopy(request, copies);
                });
            }
            loop.whenDone(passed, (ack, failure) -> {
                noteOverload(failure);
                boolean isFull = failure instanceof MillraceException refusal && refusal.code() == ErrorCode.DISK_FULL;
                if (isFull) {
                    fullUntilMs.put(to.address(), clock.steadyMs() + FULL_MEMORY_MS);
                }
                if (isFull && !copies.areSeveral()) {
                    // Nothing was applied, and this node may have room.
                    take(request, reply);
                } else {
                    copies.settle(ack, failure);
                }
            });
            forwarding.send(
                    request,
                    new Leg(reason, job.tag(), leg.hops() + 1, address, router.advertised(job.ownDelayMs())),
                    self,
                    to,
                    passed,
                    answer -> {
                        memory.giveBack(bytes);
                        Ack ack = answer == null ? null : answer.ack();
                        errand.settle(
                                ack != null,
                                answer == null
                                        ? SILENT_DELAY_MS
                                        : answer.advice().delayMs());
                        if (answer != null && ack != null) {
                            rowsRoutedOn += leg.hops() == 0 ? newRowsIn(ack) : 0;
                            if (!copies.areSeveral()
                                    && (reason == Reason.HOME
                                            || router.keepsTaker(
                                                    job, answer.advice().delayMs()))) {
                                heed(answer.advice());
                            }
                        }
                    });
        }

        private void takeCopy(Ingest request, Copies copies) {
            CompletableFuture<Ack> outcome = new CompletableFuture<>();
            loop.whenDone(outcome, copies::settle);
            noteWay(Way.here(clock.steadyMs()));
            loop.execute(() -> take(request, outcome));
        }

        private void heed(Advice advice) {
            heard = advice;
            if (producer != null) {
                producer.hearTag(advice.tag());
                producer.moveTo(advice.next().equals(address) ? null : advice.next());
            }
        }

        private void take(Ingest request, CompletableFuture<Ack> outcome) {
            loop.whenDone(outcome, (ack, failure) -> {
                noteOverload(failure);
                int rows = failure == null ? newRowsIn(ack) : 0;
                if (leg.hops() == 0) {
                    rowsRunHere += rows;
                } else {
                    rowsRunForOthers += rows;
                }
            });
            occupancy.onTaken(weightOf(request));
            local.take(
                    request,
                    ticks.view().catalog().findStream(request.stream()),
                    place == null ? Turn.NOW : place,
                    producer == null ? rows -> {} : settleIn(producer),
                    outcome);
        }

        /** Gives what to do with the request's rows. */
        private Consumer<Bytes> settleIn(Producer taken) {
            if (leg.reason() == Reason.SPILL || !taken.isOnItsWayOut()) {
                taken.moveTo(null);
            }

            boolean isReviewed = taken.takeReview();
            if ((isReviewed || taken.isUnread()) && router.races()) {
                taken.reviewSecond();
            }
            if (!isReviewed) {
                return taken.isUnread() ? taken::readTag : rows -> {};
            }
            return rows -> {
                taken.readTag(rows);
                seekBetterHome(taken);
            };
        }
    }
}
