package dev.millrace.cluster.shards;

import dev.millrace.cluster.fold.FailedStarts;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Stay;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way out when some query's work hangs a shard or ends the node in a way that no limit foresaw: dropping it is enough.
 *
 * <p>A dropped query still owes its last windows. It becomes a <em>suspect</em> once this node has started several times without
 * getting through them or {@linkplain FailedStarts through its learning}, or a founding shard has stood in one step for long. A suspect is split off from any other queries.
 * Those starts may have ended for any reason, so its fork is put on <em>trial</em>: it runs once the founding shards have caught up. If
 * the node ends in its trials too, or it stood in a step, the fork stands still until the leader gives it up for being late, unless the
 * other replicas finish it.
 *
 * <p>Windows that a node may have given just before it died cannot be given up. They are tried more often, and then their fork stands
 * still too, so that the status names it as stuck.
 */
final class DroppedWork {
    /** A node may be killed once or twice in a replay through no fault of a query's. */
    private static final int MOST_TRIES = 3;

    private static final int MOST_TRIES_WITH_TRIALS = MOST_TRIES + 2;
    private static final int MOST_TRIES_IN_DOUBT = 8;

    private static final long REVIEW_GAP_MS = 250;
    private static final long CAUGHT_UP_LAG_MS = 2000;

    /** Counted, and not timed, so that a pause of the whole node is no stall. */
    private static final int REVIEWS_OF_A_STALL = 40;

    /** A start may hear of a drop only as it reads the log again. */
    private static final int REVIEWS_OF_A_START = 60;

    /** The leader gives up a late fork's dropped query after a minute at most. If it has not, the work is tried again. */
    private static final long LONGEST_HOLD_MS = 120_000;

    private static final int FORMAT_VERSION = 1;

    private final Environment environment;
    private final Ticks ticks;
    private final ClusterView view;
    private final ShardMap map;
    private final FailedStarts failedStarts;
    private final SealedFile file;
    private final WorkQueue io;

    /** By query, the starts that began its last work and did not see the end of it. */
    private final Map<Long, Integer> tries = new TreeMap<>();

    private final Set<Long> triedSinceStart = new HashSet<>();
    private final Set<ShardId> held = new HashSet<>();
    private final Set<ShardId> asking = new HashSet<>();
    private boolean loaded;
    private boolean open;
    private int reviews;
    private long reviewAtMs = Long.MIN_VALUE;
    private long mapChangedAt;
    private long heldSinceMs;

    DroppedWork(Environment environment, Ticks ticks, FailedStarts failedStarts) {
        this.failedStarts = failedStarts;
        this.environment = environment;
        this.ticks = ticks;
        view = ticks.view();
        map = view.shardMap();
        io = environment.newIoQueue();
        file = new SealedFile(environment.disk(), "checkpoints/dropped.tries", FORMAT_VERSION);
        io.submit(file::readIfIntact, this::load);
    }

    /** Whether the shard's replica must not run. */
    boolean holds(ShardId shard) {
        return !open || held.contains(shard);
    }

    /** A run has begun, which may end the node before the next review is due. */
    void onRun() {
        if (reviews < REVIEWS_OF_A_START / 2 || !triedSinceStart.containsAll(tries.keySet())) {
            reviewAtMs = Long.MIN_VALUE;
        }
    }

    /** Call it before the replicas hear of each tick. */
    void review(Map<ShardId, Replica> replicas) {
        long nowMs = environment.clock().steadyMs();
        boolean isDue = nowMs >= reviewAtMs;
        if (!loaded || replicas.isEmpty() || (!isDue && (tries.isEmpty() || map.changedAt() == mapChangedAt))) {
            return;
        }
        mapChangedAt = map.changedAt();
        Map<Long, Integer> before = new TreeMap<>(tries);
        if (isDue) {
            reviewAtMs = nowMs + REVIEW_GAP_MS;
            countTries(replicas);
        }
        heldSinceMs = held.isEmpty() ? nowMs : heldSinceMs;
        tries.keySet().removeIf(id -> isSettled(id, replicas) || nowMs - heldSinceMs > LONGEST_HOLD_MS);
        holdSuspects(replicas);
        open = true;
        if (!tries.equals(before)) {
            Bytes saved = encode();
            io.post(() -> save(saved));
        }
    }

    private void countTries(Map<ShardId, Replica> replicas) {
        Stream<QueryInfo> watched = reviews < REVIEWS_OF_A_START
                ? view.catalog().queries().stream()
                : List.copyOf(tries.keySet()).stream()
                        .flatMap(id -> Stream.ofNullable(view.catalog().query(id)));
        watched.filter(QueryInfo::isDropped).forEach(query -> countTry(query, replicas));
        reviews = Math.min(REVIEWS_OF_A_START, reviews + 1);
        replicas.forEach((shard, replica) -> {
            ShardRun run = replica.run();
            if (run != null && !shard.isForked() && run.countStall() >= REVIEWS_OF_A_STALL) {
                map.queriesOf(shard).stream()
                        .filter(query ->
                                query.isDropped() && owing(query, replicas).contains(shard))
                        .forEach(query -> tries.put(query.id(), MOST_TRIES_WITH_TRIALS + 1));
            }
        });
    }

    /** Only a trial counts against a suspect. */
    private void countTry(QueryInfo query, Map<ShardId, Replica> replicas) {
        if (failedStarts.isWary() && !owing(query, replicas).isEmpty()) {
            tries.merge(query.id(), MOST_TRIES + (triedSinceStart.contains(query.id()) ? 1 : 0), Math::max);
        }
        boolean isSuspect = tries.getOrDefault(query.id(), 0) >= MOST_TRIES;
        boolean isRunning = owing(query, replicas).stream()
                .filter(shard -> shard.isForked() || !isSuspect)
                .anyMatch(shard -> Objects.requireNonNull(replicas.get(shard)).run() != null);
        if (isRunning && triedSinceStart.add(query.id())) {
            tries.merge(query.id(), 1, Integer::sum);
        }
    }

    /** A view that is being read again may not know the query yet, nor of its drop. */
    private boolean isSettled(long queryId, Map<ShardId, Replica> replicas) {
        QueryInfo query = view.catalog().query(queryId);
        return query == null
                ? reviews == REVIEWS_OF_A_START
                : owing(query, replicas).isEmpty();
    }

    /** The shards here that have yet to work through the query's last records. Work that some replica has done before does not count. */
    private List<ShardId> owing(QueryInfo query, Map<ShardId, Replica> replicas) {
        Change.QueryStopped stopped = view.catalog().stop(query.id());
        long end = stopped == null ? query.endsAt() : stopped.stop().at() - 1;
        if (end <= view.cutOf(query.shard()) || (stopped != null && end <= query.startsAt())) {
            return List.of();
        }
        return map.at(query, Stay.STILL_THERE).stream()
                .map(Stay::shard)
                .filter(shard -> replicas.containsKey(shard)
                        && !map.isFinished(shard)
                        && map.fitsThrough(shard) < end
                        && (stopped == null || end <= map.leases().mayHaveGivenThrough(shard))
                        && shard.lane()
                                        .epochStart(Objects.requireNonNull(replicas.get(shard))
                                                .resultsThrough())
                                < end)
                .toList();
    }

    private void holdSuspects(Map<ShardId, Replica> replicas) {
        Map<ShardId, List<Long>> suspects = new LinkedHashMap<>();
        tries.forEach((id, count) -> {
            QueryInfo query = view.catalog().query(id);
            int failed = triedSinceStart.contains(id) ? count - 1 : count;
            if (query != null && failed >= MOST_TRIES) {
                owing(query, replicas).stream()
                        .filter(shard -> !shard.isForked() || !isOnTrial(query, failed, replicas))
                        .forEach(shard -> suspects.computeIfAbsent(shard, absent -> new ArrayList<>())
                                .add(id));
            }
        });
        held.clear();
        suspects.forEach(this::hold);
    }

    private boolean isOnTrial(QueryInfo query, int failed, Map<ShardId, Replica> replicas) {
        return failed < (mayBeGivenUp(query) ? MOST_TRIES_WITH_TRIALS : MOST_TRIES_IN_DOUBT)
                && (triedSinceStart.contains(query.id())
                        || replicas.entrySet().stream()
                                .allMatch(each -> each.getKey().isForked()
                                        || each.getValue().lagMs() <= CAUGHT_UP_LAG_MS));
    }

    private boolean mayBeGivenUp(QueryInfo query) {
        return view.catalog().stop(query.id()) == null
                && map.givenThrough(query).orElse(0) < query.endsAt();
    }

    /** Where they cannot be parted from the other queries, those must not wait for ever. */
    private void hold(ShardId shard, List<Long> suspects) {
        long floor = map.floorOf(shard);
        boolean hasOthers = !shard.isForked()
                || map.queriesOf(shard).stream()
                        .anyMatch(query -> map.foldsUntil(shard, query) > floor && !suspects.contains(query.id()));
        long[] ids = suspects.stream().mapToLong(Long::longValue).toArray();
        if (!hasOthers) {
            held.add(shard);
        } else if (map.hasCheckpoints(shard)
                && map.canSplit(shard, floor + 1)
                && map.foldsAnyAfter(shard, ids, floor)) {
            held.add(shard);
            splitOff(shard, ids, floor);
        }
    }

    private void splitOff(ShardId shard, long[] queryIds, long floor) {
        if (asking.add(shard)) {
            List<Submission.Load> loads = List.of(new Submission.Load(queryIds, 1));
            ticks.submit(
                    new Submission.Outgrown(shard, shard.lane().epochEnd(floor), 1, loads, List.of()),
                    outcome -> asking.remove(shard));
        }
    }

    private void load(@Nullable Bytes saved) {
        for (ByteReader in = new ByteReader(saved == null ? Bytes.EMPTY : saved); in.remaining() > 0; ) {
            tries.put(in.getUnsigned(), (int) in.getUnsigned());
        }
        loaded = true;
    }

    private Bytes encode() {
        ByteWriter out = new ByteWriter();
        tries.forEach((id, count) -> out.putUnsigned(id).putUnsigned(count));
        return out.view();
    }

    private void save(Bytes saved) {
        if (saved.length() == 0) {
            file.delete();
        } else {
            file.write(saved);
        }
    }
}
