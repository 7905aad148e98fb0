package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ShardId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
import org.jspecify.annotations.Nullable;

/**
 * Runs batches again for replicas that lack them. Each run serves all who ask for it around that time. One that has yet to begin is
 * dropped unless it is asked for again, so a backlog of reruns never outlasts the need.
 */
public final class RerunService {
    private static final int MOST_RUNNING = 4;
    private static final int MOST_WAITING = 4096;
    private static final int MOST_GONE_REMEMBERED = 1024;

    private static final Comparator<Run> OLDEST_FIRST =
            Comparator.comparingLong(run -> run.batches.get(0).key());

    /** A partial goes to the same node again only after this long, since it may still be on its way. */
    private static final long RESEND_MS = 200;

    private static final long KEEP_MS = 1000;

    /** Slices that are catching up are a few seconds apart. */
    private static final long KEEP_FOR_SLICES_MS = 6000;

    /** One batch, for the shards that one run serves. */
    private record Item(ShardId served, long key) {}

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

    /** A finished partial, which is null if there was no room to keep it. */
    private record Kept(
            long[] covered,
            Set<Integer> partitions,
            @Nullable LanePartial partial,
            Map<Recipient, Long> sentAtMs) {}

    private record Recipient(String address, int partition) {}

    private final Environment environment;
    private final TickLink ticks;
    private final BatchSource source;
    private final FoldStage stage;
    private final ShardMail mail;
    private final MemoryAccount.Share memory;
    private final Map<Item, Run> runs = new HashMap<>();
    private final Map<Item, Kept> kept = new HashMap<>();

    /** Each fork has one run at a time, and the founding shards a few. The oldest goes first, since epochs close in order. */
    private final Map<ShardId, Queue<Run>> waiting = new LinkedHashMap<>();

    private final Set<ShardId> forksRunning = new HashSet<>();
    private final LongLinkedOpenHashSet gone = new LongLinkedOpenHashSet();
    private int waitingForForks;
    private int waitingForOthers;
    private int running;
    private int forksLoading;
    private boolean starting;
    private long rowsRun;

    public RerunService(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            BatchSource source,
            FoldStage stage,
            ShardMail mail) {
        this.environment = environment;
        this.ticks = ticks;
        this.source = source;
        this.stage = stage;
        this.mail = mail;
        memory = environment.memory().share(MemoryUse.FOLDS);
        messenger.answer(Rerun.RerunRequest.class, Rerun.RerunReply.class, (asker, request, reply) -> {
            reply.accept(new Rerun.RerunReply(
                    request.reruns().stream().map(rerun -> take(asker, rerun)).toList()));
            startSoon();
        });
    }

    public long rowsRun() {
        return rowsRun;
    }

    private Rerun.Status take(String asker, Rerun rerun) {
        if (rerun.batches().get(rerun.batches().size() - 1).tickIndex()
                > ticks.view().tickIndex()) {
            ticks.hurry();
            return Rerun.Status.WORKING;
        }
        ShardId served = stage.servedAs(rerun.served());
        Set<Integer> partitions = Arrays.stream(rerun.partitions()).boxed().collect(Collectors.toSet());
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
            } else if (rerun.insists() && wanted.contains(batch.key()) && !sendKept(item, asker, partitions, wanted)) {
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

    /** A partial is of no use to a replica that has some of its batches. Those that it settles are wanted no longer. */
    private boolean sendKept(Item item, String asker, Set<Integer> partitions, LongSet wanted) {
        Kept earlier = kept.get(item);
        if (earlier == null
                || !earlier.partitions().containsAll(partitions)
                || !Arrays.stream(earlier.covered()).allMatch(wanted::contains)) {
            return false;
        }
        long resendMs = RESEND_MS * Rerun.timeFactorOf(item.served());
        if (partitions.stream()
                .anyMatch(partition -> earlier.sentAtMs().getOrDefault(new Recipient(asker, partition), Long.MIN_VALUE)
                        <= nowMs() - resendMs)) {
            if (earlier.partial() == null) {
                return false;
            }
            noteSent(earlier, asker, partitions);
            mail.sendTo(List.of(asker), earlier.partial().only(partitions::contains));
        }
        Arrays.stream(earlier.covered()).forEach(wanted::remove);
        return true;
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
            if (!line.isEmpty() && mayStart(served)) {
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
        long bytes = stage.hasRoomForForks() ? partial.byteCount() : 0;
        Kept result = new Kept(
                partial.covered(),
                partial.pieces().stream().map(LanePartial.Piece::partition).collect(Collectors.toSet()),
                bytes > 0 ? partial : null,
                new HashMap<>());
        Map<Set<Integer>, List<String>> alike = new LinkedHashMap<>();
        run.askers.forEach((asker, partitions) -> {
            if (!Collections.disjoint(partitions, result.partitions())) {
                alike.computeIfAbsent(partitions, absent -> new ArrayList<>()).add(asker);
                noteSent(result, asker, partitions);
            }
        });
        alike.forEach((partitions, askers) -> mail.sendTo(askers, partial.only(partitions::contains)));
        List<Item> items = Arrays.stream(partial.covered())
                .mapToObj(key -> new Item(run.served, key))
                .toList();
        items.forEach(item -> {
            runs.remove(item, run);
            kept.put(item, result);
        });
        memory.take(bytes);
        environment
                .loop()
                .schedule(
                        result.partitions().size() > 1 && run.served.isForked() ? KEEP_FOR_SLICES_MS : KEEP_MS, () -> {
                            memory.giveBack(bytes);
                            items.forEach(item -> kept.remove(item, result));
                        });
    }

    private void noteSent(Kept result, String asker, Set<Integer> partitions) {
        partitions.forEach(partition -> result.sentAtMs().put(new Recipient(asker, partition), nowMs()));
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
