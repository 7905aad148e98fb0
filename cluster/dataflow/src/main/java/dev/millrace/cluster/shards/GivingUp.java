package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.ticks.Starts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the log name the batches that a shard must go on without, once their loss is accepted. No replica decides that alone: another
 * may have folded one of them, or may find it on a node that has returned.
 */
final class GivingUp {
    private static final int MOST_AT_ONCE = 512;

    private final ShardId shard;
    private final Ticks ticks;
    private final Starts starts;
    private final ClusterView view;
    private final BatchSource source;

    private Submission.@Nullable GiveUp request;
    private boolean busy;

    GivingUp(ShardId shard, Ticks ticks, Starts starts, BatchSource source) {
        this.shard = shard;
        this.ticks = ticks;
        this.starts = starts;
        this.source = source;
        view = ticks.view();
    }

    /** Finds out which of the batches that the epochs lack are gone, and runs the action if any is. */
    void lookFor(Collection<Epoch> epochs, Runnable onFound) {
        if (busy || request != null) {
            return;
        }
        Deque<BatchRef> lacking = epochs.stream()
                .flatMap(epoch -> epoch.uncovered().stream())
                .takeWhile(batch -> batch.tickIndex() <= view.lossAcceptedThrough())
                .limit(MOST_AT_ONCE)
                .collect(Collectors.toCollection(ArrayDeque::new));
        long floor = view.shardMap().floorOf(shard);
        long knownAt = view.losses().latestAt();
        busy = true;
        sift(lacking, new ArrayList<>(), gone -> {
            busy = false;
            if (!gone.isEmpty()) {
                long after = shard.lane().epochEnd(gone.get(0).acceptedAt()) - 1;
                long[] keys = gone.stream().mapToLong(BatchRef::key).toArray();
                request = new Submission.GiveUp(shard, after, keys, floor, knownAt);
                onFound.run();
            }
        });
    }

    /** Whether some batches are gone, and it only remains to ask the other replicas if they got past them. */
    boolean isPrepared() {
        return request != null;
    }

    /** If any replica did, or may have, the batches are not given up. */
    void conclude(boolean noReplicaIsFurther) {
        if (request != null && noReplicaIsFurther) {
            busy = true;
            submit(request, view.members(), () -> busy = false);
        }
        request = null;
    }

    /** For a shard of which no replica has a checkpoint. */
    void restartIfAccepted() {
        if (view.losses().isAcceptedSince(view.cut())) {
            submit(
                    new Submission.RestartShard(shard, view.cutOf(shard)),
                    view.replicaMembers(shard.partition()),
                    () -> {});
        }
    }

    /** A witness that has started again may have lost more than was accepted. The log must know of that start before it decides. */
    private void submit(Submission submission, List<Member> witnesses, Runnable then) {
        starts.areAdmitted(witnesses, areAdmitted -> {
            if (areAdmitted) {
                ticks.submit(submission, outcome -> then.run());
            } else {
                then.run();
            }
        });
    }

    private void sift(Deque<BatchRef> lacking, List<BatchRef> gone, Consumer<List<BatchRef>> then) {
        BatchRef next = lacking.poll();
        if (next == null) {
            then.accept(gone);
            return;
        }
        source.fetch(next.batch(), fetched -> {
            if (fetched instanceof BatchSource.Fetched.Gone) {
                gone.add(next);
            } else if (fetched instanceof BatchSource.Fetched.Unreachable) {
                lacking.clear();
            }
            sift(lacking, gone, then);
        });
    }
}
