package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.reruns.Outbox.Item;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ShardId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Runs batches again for replicas that lack them. Each run serves all who ask for it around that time. One that has yet to begin is
 * dropped unless it is asked for again, so a backlog of reruns never outlasts the need.
 */
public final class RerunService {
    private static final int MOST_RUNNING = 4;
    private static final int MOST_WAITING = 4096;
    private static final int MOST_GONE_REMEMBERED = 1024;

    /** Most windows close at a whole second, so backfills start no run around then. */
    private static final long BACKFILLS_FROM_MS = 250;

    private static final long BACKFILLS_UNTIL_MS = 900;

    private static final Comparator<Run> OLDEST_FIRST =
            Comparator.comparingLong(run -> run.batches.get(0).key());

    private static final class Run {
        final ShardId served;
        final List<BatchRef> batches;

        /** The partitions that each node wants. */
        final Map<String, Set<Integer>> askers = new TreeMap<>();

        long wantedUntilMs = Long.MIN_VALUE;

        Run(ShardId served, List<BatchRef> batches) {
            this.served = served;
            this.batches = batches;
        }

        List<Integer> partitions() {
            return askers.values().stream()
                    .flatMap(Set::stream)
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    private final Environment environment;
    private final TickLink ticks;
    private final BatchSource source;
    private final FoldStage stage;
    private final Outbox outbox;
    private final Map<Item, Run> runs = new HashMap<>();

    /** Each fork has one run at a time, and the founding shards a few. The oldest goes first, since epochs close in order. */
    private final Map<ShardId, Queue<Run>> waiting = new LinkedHashMap<>();

    private final Set<ShardId> forksRunning = new HashSet<>();
    private final LongLinkedOpenHashSet gone = new LongLinkedOpenHashSet();
    private int waitingForForks;
    private int waitingForOthers;
    private int running;
    private int forksLoading;
    private boolean starting;
    private boolean awaitsBackfillsTurn;
    private long rowsRun;

    public RerunService(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            BatchSource source,
            FoldStage stage,
            Outbox outbox) {
        this.environment = environment;
        this.ticks = ticks;
        this.source = source;
        this.stage = stage;
        this.outbox = outbox;
        messenger.answer(Rerun.RerunRequest.class, Rerun.RerunReply.class, (asker, request, reply) -> {
            reply.accept(new Rerun.RerunReply(
                    request.reruns().stream().map(rerun -> take(asker, rerun)).toList()));
            startSoon();
        });
    }

    public long rowsRun() {
        return rowsRun;
    }

    private Rerun.Status take(String from, Rerun rerun) {
        if (rerun.batches().get(rerun.batches().size() - 1).tickIndex()
                > ticks.view().tickIndex()) {
            ticks.hurry();
            return Rerun.Status.WORKING;
        }
        ShardId served = stage.servedAs(rerun.served());
        if (stage.leavesToParts(rerun.served(), rerun.batches().get(0))) {
            return Rerun.Status.TOO_LARGE;
        }
        String asker = rerun.forReducers() ? Outbox.REDUCERS : from;
        Set<Integer> partitions = rerun.forReducers()
                ? Outbox.FOUNDING_PARTITIONS
                : Arrays.stream(rerun.partitions()).boxed().collect(Collectors.toSet());
        LongSet wanted = LongOpenHashSet.toSet(rerun.batches().stream().mapToLong(BatchRef::key));
        boolean anyGone = wanted.longStream().anyMatch(gone::contains);
        boolean working = false;
        List<BatchRef> fresh = new ArrayList<>();
        for (BatchRef batch : rerun.batches()) {
            Item item = new Item(served, batch.key());
            Run run = runs.get(item);
            if (run != null) {
                enrol(asker, partitions, rerun, run);
                working = true;
            } else if (stage.isWorkingOn(served, batch)) {
                working = true;
            } else if (rerun.insists()
                    && wanted.contains(batch.key())
                    && !outbox.sendAgain(item, asker, partitions, wanted)) {
                fresh.add(batch);
            }
        }
        if (!fresh.isEmpty() && (served.isForked() ? waitingForForks : waitingForOthers) < MOST_WAITING) {
            Run run = new Run(served, fresh);
            enrol(asker, partitions, rerun, run);
            fresh.forEach(batch -> runs.put(new Item(served, batch.key()), run));
            waiting.computeIfAbsent(served, absent -> new PriorityQueue<>(OLDEST_FIRST))
                    .add(run);
            countWaiting(served, 1);
            working = true;
        }
        return anyGone ? Rerun.Status.GONE : working ? Rerun.Status.WORKING : Rerun.Status.IDLE;
    }

    private void enrol(String asker, Set<Integer> partitions, Rerun rerun, Run run) {
        run.askers.computeIfAbsent(asker, absent -> new HashSet<>()).addAll(partitions);
        run.wantedUntilMs = Math.max(run.wantedUntilMs, nowMs() + rerun.wantedForMs());
    }

    private void startSoon() {
        if (!starting && !waiting.isEmpty()) {
            starting = true;
            environment.loop().execute(this::startRuns);
        }
    }

    /** A shard goes to the back after each run, so that they take turns. */
    private void startRuns() {
        starting = false;
        for (ShardId served : List.copyOf(waiting.keySet())) {
            Queue<Run> line = Objects.requireNonNull(waiting.get(served));
            while (!line.isEmpty() && line.element().wantedUntilMs < nowMs()) {
                countWaiting(served, -1);
                forget(line.remove());
            }
            if (!line.isEmpty() && mayStart(served) && !putOff(line.element())) {
                waiting.remove(served);
                waiting.put(served, line);
                countWaiting(served, -1);
                start(line.remove());
                startSoon();
            }
            if (line.isEmpty()) {
                waiting.remove(served);
            }
        }
    }

    private boolean mayStart(ShardId served) {
        return served.isForked()
                ? !forksRunning.contains(served)
                        && forksLoading < MOST_RUNNING
                        && (forksRunning.isEmpty() || stage.hasRoomForForks())
                : running < MOST_RUNNING;
    }

    private boolean isOfOldRecords(Run run) {
        return ticks.view()
                .backfills()
                .isFarBehind(run.served, run.batches.get(0).acceptedAt());
    }

    /** Whether the run must wait for the backfills' part of the second. If so, it is looked at again then. */
    private boolean putOff(Run run) {
        long intoTurnMs = Math.floorMod(environment.clock().wallMs() - BACKFILLS_FROM_MS, 1000L);
        if (intoTurnMs < BACKFILLS_UNTIL_MS - BACKFILLS_FROM_MS || !isOfOldRecords(run)) {
            return false;
        }
        if (!awaitsBackfillsTurn) {
            awaitsBackfillsTurn = true;
            environment.loop().schedule(1000 - intoTurnMs, () -> {
                awaitsBackfillsTurn = false;
                startSoon();
            });
        }
        return true;
    }

    private void start(Run run) {
        int ofFork = run.served.isForked() ? 1 : 0;
        running += 1 - ofFork;
        forksLoading += ofFork;
        if (run.served.isForked()) {
            forksRunning.add(run.served);
        }
        Runnable done = () -> {
            running -= 1 - ofFork;
            forksRunning.remove(run.served);
            forget(run);
            startSoon();
        };
        LoadedBatch.loadAll(
                run.batches,
                source,
                loaded -> {
                    forksLoading -= ofFork;
                    loaded.forEach(batch -> gone.remove(batch.ref().key()));
                    if (isOfOldRecords(run)) {
                        run.batches.forEach(
                                batch -> source.release(batch.batch().id()));
                    }
                    rowsRun += BatchRef.rowsIn(run.batches);
                    stage.foldAgain(run.served, run.partitions(), loaded, partial -> deliver(run, partial), done);
                },
                (batch, fetched) -> {
                    forksLoading -= ofFork;
                    if (fetched instanceof BatchSource.Fetched.Gone
                            && gone.add(batch.key())
                            && gone.size() > MOST_GONE_REMEMBERED) {
                        gone.removeFirstLong();
                    }
                    done.run();
                });
    }

    private void deliver(Run run, LanePartial partial) {
        Arrays.stream(partial.covered()).forEach(key -> runs.remove(new Item(run.served, key), run));
        outbox.send(run.served, partial, run.askers, stage.hasRoomForForks());
    }

    private void forget(Run run) {
        run.batches.forEach(batch -> runs.remove(new Item(run.served, batch.key()), run));
    }

    private void countWaiting(ShardId served, int change) {
        waitingForForks += served.isForked() ? change : 0;
        waitingForOthers += served.isForked() ? 0 : change;
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
