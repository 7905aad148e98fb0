package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads from whichever of a shard's replicas can answer. It serves one read at a time. */
public final class ReplicaReader {
    private static final long FIRST_TIMEOUT_MS = 200;
    private static final long LONGEST_TIMEOUT_MS = 3_200;

    private final Messenger messenger;
    /** Short, so that a dead replica costs little. It grows while none answers, since the cause may be slow disks. */
    private long timeoutMs = FIRST_TIMEOUT_MS;
    /** The last to keep silent. */
    private @Nullable String suspect;

    public ReplicaReader(Messenger messenger) {
        this.messenger = messenger;
    }

    /** The addresses of the shard's replicas. */
    public static List<String> replicasOf(ShardId shard, ClusterView view) {
        return view.replicas(shard.partition()).stream()
                .map(id -> view.member(id).address())
                .toList();
    }

    /** Tries each replica once, in order. The reply is {@link ReadReply.Missing} only if they all say so. */
    public void read(List<String> replicas, ReadResults request, Consumer<ReadReply> then) {
        ArrayDeque<String> untried = new ArrayDeque<>(replicas);
        if (suspect != null && untried.remove(suspect)) {
            untried.add(suspect);
        }
        tryNext(untried, request, new ReadReply.Missing(Long.MAX_VALUE), then);
    }

    private void tryNext(ArrayDeque<String> untried, ReadResults request, ReadReply soFar, Consumer<ReadReply> then) {
        String replica = untried.poll();
        if (replica == null) {
            timeoutMs = Math.min(2 * timeoutMs, LONGEST_TIMEOUT_MS);
            then.accept(soFar);
            return;
        }
        messenger.ask(
                replica,
                request,
                ReadReply.class,
                timeoutMs,
                reply -> {
                    if (reply instanceof ReadReply.Page) {
                        timeoutMs = Math.max(FIRST_TIMEOUT_MS, timeoutMs - timeoutMs / 8);
                        then.accept(reply);
                    } else {
                        tryNext(untried, request, combine(soFar, reply), then);
                    }
                },
                () -> {
                    suspect = replica;
                    tryNext(untried, request, new ReadReply.NotNow(), then);
                });
    }

    private static ReadReply combine(ReadReply one, ReadReply other) {
        return one instanceof ReadReply.Missing first && other instanceof ReadReply.Missing second
                ? new ReadReply.Missing(Math.min(first.until(), second.until()))
                : new ReadReply.NotNow();
    }
}
