package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way out when some query hangs a graph or ends the node while it is being learnt. A file counts the starts in a row that did not get through
 * their learning. After several, a start is <em>wary</em>.
 *
 * <p>Such a start folds nothing at first, so that a DROP can get in, and the shards can split dropped queries off. Its founding graphs then
 * <em>pass over</em> every dropped query that their shards have been through. A batch that one of those would have read is left to reruns.
 */
public final class FailedStarts {
    private static final Logger LOG = LoggerFactory.getLogger(FailedStarts.class);

    /** A node may be killed once or twice as it starts through no fault of a query's. */
    private static final int MOST_TRIES = 3;

    /** From when the node has joined. */
    private static final long PAUSE_MS = 10_000;

    private static final int FORMAT_VERSION = 1;
    private static final long FILE_ROOM_BYTES = 16 << 10;

    /** The rows that a query reads in the founding shards. */
    private record Span(int streamId, long from, long until) {}

    private enum Stage {
        PAUSED,
        LEARNING,
        /** A worker has been given all that it is to learn. */
        AWAITING_WORKER,
        LEARNT,
        CLEARED
    }

    private final Environment environment;
    private final Ticks ticks;
    private final ClusterView view;
    private final SealedFile file;
    private final Map<Long, Span> passedOver = new HashMap<>();

    /** A worker's queue moves it on from {@link Stage#AWAITING_WORKER}, and the loop from any other. */
    private volatile Stage stage;

    /** The latest end of any query that this node has passed over, or 0. A view that is read again from before it would have that query learnt. */
    private long passedThrough;

    private boolean isWary;
    private long pauseEndsAtMs = Long.MAX_VALUE;

    FailedStarts(Environment environment, Ticks ticks) {
        this.environment = environment;
        this.ticks = ticks;
        view = ticks.view();
        file = new SealedFile(environment.disk(), "checkpoints/learning.tries", FORMAT_VERSION);
        Bytes saved = file.readIfIntact();
        ByteReader in = saved == null ? null : new ByteReader(saved);
        long failed = in == null ? 0 : in.getUnsigned();
        passedThrough = in == null ? 0 : in.getUnsigned();
        isWary = failed >= MOST_TRIES;
        // A first start has nothing that it failed on.
        boolean counts = (saved != null || !environment.disk().list("ticks").isEmpty()) && hasRoom();
        stage = isWary ? Stage.PAUSED : counts ? Stage.LEARNING : Stage.CLEARED;
        if (counts) {
            file.write(encode(failed + 1));
        }
        if (isWary) {
            LOG.warn(
                    "The last {} starts ended before this node had learnt its queries. It will wait for {} s once it has joined. If a query is"
                            + " the cause, drop it now",
                    failed,
                    PAUSE_MS / 1000);
        }
    }

    public boolean isWary() {
        return isWary;
    }

    boolean mayLearn() {
        return stage != Stage.PAUSED
                && (passedThrough == 0
                        || ticks.self() != null
                        || passedThrough <= view.cut().time());
    }

    boolean passesOver(long queryId) {
        return passedOver.containsKey(queryId);
    }

    /** Whether the founding graphs cannot fold all of these. */
    boolean rulesOut(List<LoadedBatch> batches) {
        return !mayLearn() || (!passedOver.isEmpty() && batches.stream().anyMatch(this::isReadByOnePassedOver));
    }

    /** The view has taken the tick. The worker is the first, if there is one. */
    void onTick(@Nullable FoldWorker worker) {
        if (stage == Stage.CLEARED || ticks.self() == null) {
            return;
        }
        long nowMs = environment.clock().steadyMs();
        if (stage == Stage.PAUSED) {
            pauseEndsAtMs = Math.min(pauseEndsAtMs, nowMs + PAUSE_MS);
            if (nowMs >= pauseEndsAtMs) {
                view.catalog().queries().forEach(this::passOverIfDone);
                stage = Stage.LEARNING;
            }
        } else if (stage == Stage.LEARNING && worker != null && worker.changesBehind() == 0) {
            stage = Stage.AWAITING_WORKER;
            worker.change(graph -> stage = Stage.LEARNT);
        } else if (stage == Stage.LEARNT && passedThrough <= view.cut().time()) {
            // Until the cut, an ordinary start would learn them.
            clear();
        }
    }

    private void clear() {
        stage = Stage.CLEARED;
        isWary = false;
        passedOver.clear();
        Bytes cleared = encode(0);
        environment.newIoQueue().post(passedThrough == 0 || !hasRoom() ? file::delete : () -> file.write(cleared));
    }

    private boolean hasRoom() {
        return environment.diskAccount().hasRoom(DiskUse.SMALL_SAVES, FILE_ROOM_BYTES);
    }

    private Bytes encode(long failed) {
        return new ByteWriter().putUnsigned(failed).putUnsigned(passedThrough).view();
    }

    private void passOverIfDone(QueryInfo query) {
        long until = query.shard().isForked() ? Long.MAX_VALUE : view.shardMap().foldsUntil(query.shard(), query);
        if (query.isDropped()
                && until > view.cut().time()
                && until <= Math.max(query.startsAt(), view.shardMap().floorOf(query.shard()))) {
            passedOver.put(query.id(), new Span(query.registration().streamId(), query.startsAt(), until));
            passedThrough = Math.max(passedThrough, until);
        }
    }

    private boolean isReadByOnePassedOver(LoadedBatch batch) {
        long time = batch.ref().acceptedAt();
        int streamId = batch.ref().batch().streamId();
        return passedOver.values().stream()
                .anyMatch(span -> span.streamId == streamId && span.from <= time && time < span.until);
    }
}
