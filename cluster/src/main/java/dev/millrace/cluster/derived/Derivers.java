package dev.millrace.cluster.derived;

import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.routing.Entrance;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Condition.Derived.Place;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which derived streams this node writes. Each is its first input's primary's, where the results are at hand. That shard's other
 * replicas step in when the stream stands still, and step back when another node gets a piece in first.
 */
public final class Derivers implements Ticks.Listener {
    private static final long REVIEW_MS = 100;

    /** A stream whose inputs go on moves every second. */
    private static final long STEP_IN_AFTER_MS = 1_500;

    private static final long PROBLEM_AFTER_MS = 10_000;

    /** Asks a replica of an alarm for some of its keys, as of a fresh tick. */
    public interface AlarmKeys {
        void lookUp(String alarm, Lookup lookup, CompletableFuture<List<ResultLine>> reply);
    }

    /** What a {@link Deriver} uses of its node. */
    record Host(
            Environment environment,
            ClusterView view,
            Delivery delivery,
            AlarmKeys alarms,
            Entrance entrance,
            TableHost tables,
            CloseTimes closeTimes,
            DerivedRoom room,
            WorkQueue queue) {}

    private static final class Duty {
        @Nullable
        Deriver deriver;

        boolean isStandIn;
        boolean reports;

        @Nullable
        Place place;

        long movedAtMs;

        /** A new one gets its own time before any node steps in. Two would send the same rows over links that may be full. */
        String primary = "";

        long primarySinceMs;
    }

    private final Environment environment;
    private final Ticks ticks;
    private final ClusterView view;
    private final CloseTimes closeTimes;
    private final List<Host> hosts;
    private final Pulse review;
    private final Map<Integer, Duty> duties = new TreeMap<>();

    public Derivers(
            Environment environment,
            Ticks ticks,
            Delivery delivery,
            AlarmKeys alarms,
            Entrance entrance,
            TableHost tables) {
        this.environment = environment;
        this.ticks = ticks;
        view = ticks.view();
        closeTimes = new CloseTimes(view);
        DerivedRoom room = new DerivedRoom(environment.memory());
        hosts = Stream.generate(() -> new Host(
                        environment,
                        view,
                        delivery,
                        alarms,
                        entrance,
                        tables,
                        closeTimes,
                        room,
                        environment.newCpuQueue()))
                .limit(environment.cpuCount())
                .toList();
        review = new Pulse(environment.loop(), REVIEW_MS, this::review);
    }

    @Override
    public void onTick(Tick tick) {
        closeTimes.onTick(tick);
        reviewIfAny();
    }

    @Override
    public void onViewReplaced() {
        closeTimes.forget();
        reviewIfAny();
    }

    private void reviewIfAny() {
        if (!view.derived().all().isEmpty()) {
            review.start();
        }
    }

    /** What an operator should know, in plain sentences. */
    public List<String> problems() {
        long nowMs = environment.clock().steadyMs();
        List<DerivedStream> stuck = duties.entrySet().stream()
                .filter(duty -> duty.getValue().reports && nowMs - duty.getValue().movedAtMs > PROBLEM_AFTER_MS)
                .flatMap(duty -> Stream.ofNullable(view.derived().get(duty.getKey())))
                .toList();
        return stuck.isEmpty()
                ? List.of()
                : List.of("The queries that read "
                        + stuck.get(0).plan().inputs().get(0).query().written()
                        + (stuck.size() == 1 ? "" : ", and " + (stuck.size() - 1) + " more such sources,")
                        + " have had none of the results for over " + PROBLEM_AFTER_MS / 1000 + " s."
                        + (stuck.stream().anyMatch(this::hasStoppedInput)
                                ? " An input has stopped. If its last results are lost for good, run accept-loss."
                                : ""));
    }

    private boolean hasStoppedInput(DerivedStream stream) {
        return inputsOf(stream).stream().anyMatch(query -> view.catalog().stop(query.id()) != null);
    }

    private List<QueryInfo> inputsOf(DerivedStream stream) {
        return IntStream.range(0, stream.lives().length)
                .boxed()
                .flatMap(input -> Stream.ofNullable(stream.input(input, view.catalog())))
                .toList();
    }

    private boolean review() {
        Map<Integer, Duty> former = new TreeMap<>(duties);
        duties.clear();
        for (DerivedStream stream :
                ticks.self() == null ? List.<DerivedStream>of() : view.derived().all()) {
            QueryInfo first = stream.input(0, view.catalog());
            if (first == null || view.derived().state(stream.streamId()).failure() != null) {
                continue;
            }
            boolean isReplica = isReplicaOf(first.shard());
            boolean isOrphan =
                    view.replicaMembers(first.shard().partition()).stream().noneMatch(Member::up);
            if (isReplica || isOrphan) {
                Duty duty = Objects.requireNonNullElseGet(former.remove(stream.streamId()), Duty::new);
                duties.put(stream.streamId(), duty);
                String primary = view.topology().primaryOf(first.shard());
                if (!primary.equals(duty.primary)) {
                    duty.primary = primary;
                    duty.primarySinceMs = environment.clock().steadyMs();
                }
                boolean isPrimary = primary.equals(environment.address());
                // A node that is down cannot say what it has failed to write.
                duty.reports = isOrphan ? isFirstUp() : isPrimary;
                review(stream, duty, !isPrimary, isReplica);
            }
        }
        former.values().forEach(Derivers::relieve);
        return !view.derived().all().isEmpty();
    }

    private void review(DerivedStream stream, Duty duty, boolean isStandIn, boolean isReplica) {
        long nowMs = environment.clock().steadyMs();
        Place place = view.derived().state(stream.streamId()).place();
        if (!place.equals(duty.place) || !hasMoreToCome(stream, place)) {
            duty.place = place;
            duty.movedAtMs = nowMs;
        }
        if (!isReplica || (isStandIn && !duty.isStandIn) || (duty.deriver != null && duty.deriver.isOvertaken(place))) {
            relieve(duty);
        }
        duty.isStandIn = isStandIn;
        if (isReplica
                && (duty.deriver == null || duty.deriver.isClosed())
                && (!isStandIn || nowMs - Math.max(duty.movedAtMs, duty.primarySinceMs) > STEP_IN_AFTER_MS)) {
            duty.deriver = new Deriver(hosts.get(stream.streamId() % hosts.size()), stream);
        }
    }

    private boolean hasMoreToCome(DerivedStream stream, Place place) {
        // An input that trails is its stream's only one.
        long through = place.through() + stream.plan().inputs().get(0).trailMs();
        return inputsOf(stream).stream().allMatch(query -> query.clock().endAt(view.time(), view) > through)
                || hasStoppedInput(stream);
    }

    private boolean isReplicaOf(ShardId shard) {
        return view.replicaMembers(shard.partition()).stream()
                .anyMatch(member -> member.address().equals(environment.address()));
    }

    private boolean isFirstUp() {
        return view.members().stream()
                .filter(Member::up)
                .limit(1)
                .anyMatch(member -> member.address().equals(environment.address()));
    }

    private static void relieve(Duty duty) {
        if (duty.deriver != null) {
            duty.deriver.close();
            duty.deriver = null;
        }
    }
}
