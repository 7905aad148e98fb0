package dev.millrace.simulator.delays;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.judge.Fault;
import dev.millrace.judge.Feed;
import dev.millrace.judge.Finding;
import dev.millrace.judge.Judge;
import dev.millrace.judge.Query;
import dev.millrace.judge.Recording;
import dev.millrace.judge.Request;
import dev.millrace.judge.StreamRule;
import dev.millrace.judge.StreamRule.Watermark;
import dev.millrace.judge.Verdict;
import dev.millrace.simulator.Simulation;
import dev.millrace.simulator.check.Feeds;
import dev.millrace.simulator.check.Violation;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Session;
import dev.millrace.simulator.workload.Follower;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One run: a few stalls under producers of many habits, a reading back of all results, and the judge's verdict. */
public final class DelaySimulation {
    /** Half a second to see a stall, and a little for the request itself. */
    private static final long ORDINARY_MS = 600;

    private static final long LIMIT_MS = 120_000;
    private static final long REPLAY_BEHIND_MS = 3_600_000;

    final Fleet fleet;

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final History heard = new History();
    private final List<StreamRule> streams = new ArrayList<>();
    private final List<Query> queries = new ArrayList<>();
    private final List<Gateway> gateways = new ArrayList<>();

    DelaySimulation(World world, int nodes, Consumer<String> trace) {
        this.world = world;
        fleet = new Fleet(world, Shape.ofNodes(nodes), trace);
        dice = fleet.dice();
        operator = new Operator(fleet);
    }

    /** Throws an {@link AssertionError} if a promise is broken. The trace has the lesser faults too. */
    public static Simulation.Summary run(long seed, Consumer<String> trace) {
        World world = new World(seed);
        int nodes = new Dice(world.random()).oneOf(List.of(1, 3, 3, 3, 3, 3, 3, 5, 5, 5));
        DelaySimulation simulation = new DelaySimulation(world, nodes, trace);
        Recording recording = simulation.record();
        Verdict verdict = Judge.of(recording);
        trace.accept(verdict.report());
        for (Finding breach : verdict.breaches()) {
            throw new Violation(breach.clause().name(), breach.toString());
        }
        return new Simulation.Summary(
                simulation.world.nowMs(),
                recording.requests().size(),
                simulation
                        .heard
                        .lines()
                        .filter(ResultLine.Window.class::isInstance)
                        .count(),
                simulation
                        .heard
                        .lines()
                        .filter(ResultLine.StreamNotice.class::isInstance)
                        .count(),
                0,
                Map.of(),
                simulation.world.fingerprint());
    }

    private Recording record() {
        awaitReady();
        boolean hasRareSenders = dice.chance(0.05);
        for (int i = dice.between(4, 8); i > 0; i--) {
            addStreams(dice.chance(0.2) ? List.of("s" + i, "twin" + i) : List.of("s" + i), hasRareSenders);
        }
        long begunAt = world.wallMs();
        List<Follower> followers = follow();
        Stalls stalls = new Stalls(fleet, this::awaitReady);
        world.runFor(dice.between(5_000, 20_000));
        for (int i = dice.between(2, 4); i > 0; i--) {
            stalls.causeOne(0);
            world.runFor(dice.anyScale(300, 20_000));
        }
        if (hasRareSenders) {
            // A restart, and then a stall over the third reports.
            world.runFor(Math.max(0, begunAt + Habit.RARE_MS + 10_000 - world.wallMs()));
            stalls.causeOne(0);
            world.runFor(Math.max(0, begunAt + 2 * Habit.RARE_MS - 1000 - world.wallMs()));
            stalls.causeOne(10_000);
        }
        return finish(followers, stalls.faults());
    }

    /** Lets the backlogs land, and reads everything back. */
    Recording finish(List<Follower> live, List<Fault> faults) {
        List<Follower> followers = new ArrayList<>(live);
        world.runFor(10_000);
        gateways.forEach(Gateway::stop);
        await("the producers finish", () -> gateways.stream().allMatch(Gateway::isSettled));
        followers.addAll(follow());
        world.runFor(10_000);
        followers.forEach(Follower::stop);
        List<Request> requests = gateways.stream()
                .flatMap(gateway -> gateway.requests().stream())
                .toList();
        return new Recording(ORDINARY_MS, streams, requests, faults, feeds());
    }

    /** Most have one producer, so that no other's wait hides a missing mark. A watermark on the data needs another to move it. */
    private void addStreams(List<String> names, boolean mayBeRare) {
        Watermark watermark = dice.chance(0.3) ? Watermark.CLOCK : dice.oneOf(List.of(Watermark.values()));
        long delayMs = dice.oneOf(List.of(2000L, 2000L, 5000L));
        names.forEach(name -> addStream(new StreamRule(name, watermark, delayMs)));
        long behindMs = watermark == Watermark.DATA && dice.chance(0.5) ? REPLAY_BEHIND_MS : 0;
        for (int i = watermark == Watermark.DATA || dice.chance(0.2) ? 2 : 1; i > 0; i--) {
            Habit habit = Habit.draw(dice, mayBeRare);
            addGateway(
                    names.get(0) + "." + i,
                    names,
                    habit,
                    dice.between(0, fleet.hosts().size() - 1),
                    behindMs);
        }
    }

    void addGateway(String name, List<String> streamNames, Habit habit, int home, long behindMs) {
        gateways.add(new Gateway(fleet, name, streamNames, habit, home, behindMs));
    }

    void addStream(StreamRule stream) {
        String name = stream.name();
        Watermark watermark = stream.watermark();
        fleet.note(stream.toString());
        streams.add(stream);
        String follows = watermark == Watermark.CLOCK ? "accepted_at" : "ts";
        define("CREATE STREAM " + name + " (ts TIMESTAMP, request VARCHAR"
                + (watermark == Watermark.NONE
                        ? ""
                        : ", WATERMARK FOR ts AS " + follows + " - " + interval(stream.delayMs()))
                + ")");
        for (long sizeMs : List.of(1000L, 10_000L)) {
            addQuery(name, Query.Form.ARRIVAL, "accepted_at", sizeMs);
            if (watermark != Watermark.NONE) {
                addQuery(name, Query.Form.MEASURED, "ts", sizeMs);
            }
        }
    }

    private void addQuery(String stream, Query.Form form, String column, long sizeMs) {
        String name = stream + "_" + column + "_" + sizeMs;
        long startsAt = define("CREATE QUERY " + name + " AS SELECT request, COUNT(*) AS n FROM HOP(" + stream + ", "
                + column + ", " + interval(1000) + ", " + interval(sizeMs) + ") GROUP BY window_end, request");
        queries.add(new Query(name, stream, form, sizeMs, 1000, true, startsAt));
    }

    /** A slow watermark holds back a subscription's progress, so each query has its own. */
    private List<Follower> follow() {
        return queries.stream()
                .map(query -> new Follower(
                        fleet, heard, List.of(query.name()), new Follower.Habits(false, false, false, null)))
                .toList();
    }

    private List<Feed> feeds() {
        List<Feed> feeds = new ArrayList<>();
        for (Session session : heard.sessions) {
            Cursor cursor = session.cursors.get(0);
            queries.stream()
                    .filter(query -> query.name().equals(cursor.name()) && !session.lines.isEmpty())
                    .forEach(query -> feeds.add(Feeds.of(session, cursor, query, Life.NOT_DROPPED)));
        }
        return feeds;
    }

    /** Gives when a query starts. */
    private long define(String statement) {
        NodeApi node = Objects.requireNonNull(fleet.anyHost().node());
        CompletableFuture<List<StatementResult>> reply = node.sql(statement, null);
        await(statement, reply::isDone);
        return Objects.requireNonNullElse(reply.join().get(0).startsAt(), 0L);
    }

    ClusterStatus awaitReady() {
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        operator.whenReady(() -> ready.complete(true));
        await("the cluster is ready", ready::isDone);
        return Objects.requireNonNull(operator.status());
    }

    private void await(String goal, BooleanSupplier isReached) {
        if (!world.runUntil(isReached, LIMIT_MS)) {
            throw new Violation("Converges", "waited in vain until " + goal);
        }
    }

    private static String interval(long ms) {
        return "INTERVAL '" + ms / 1000 + "' SECOND";
    }
}
