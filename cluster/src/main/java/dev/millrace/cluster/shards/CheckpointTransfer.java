package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a checkpoint from one replica to another, a chunk at a time so that live messages can pass. */
final class CheckpointTransfer {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long FIRST_CHUNK_WITHIN_MS = 2000;
    private static final long CHUNK_WITHIN_MS = 1000;
    private static final long KEEP_OFFER_MS = 3000;

    /** Asks for a checkpoint later than this time. */
    record CheckpointRequest(ShardId shard, long laterThan) {}

    record ChunkRequest(long offerId, int offset) {}

    sealed interface CheckpointReply {
        record Chunk(long offerId, int totalBytes, Bytes bytes) implements CheckpointReply {}

        record None() implements CheckpointReply {}
    }

    /** What came of asking every other replica. */
    sealed interface Search {
        record Found(Checkpoint checkpoint) implements Search {}

        record NotFound(boolean allAnswered) implements Search {}
    }

    /** Gives this node's best encoded checkpoint of a shard, or null. */
    interface Source {
        void freshCheckpoint(ShardId shard, long laterThan, Consumer<@Nullable Bytes> then);
    }

    private record Offer(Bytes encoded, Loop.Timer expiry) {}

    private final Environment environment;
    private final Messenger messenger;
    private final Map<Long, Offer> offers = new HashMap<>();

    CheckpointTransfer(Environment environment, Messenger messenger, Source source) {
        this.environment = environment;
        this.messenger = messenger;
        messenger.answer(
                CheckpointRequest.class,
                CheckpointReply.class,
                (from, request, reply) -> source.freshCheckpoint(
                        request.shard(),
                        request.laterThan(),
                        encoded -> reply.accept(
                                encoded == null
                                                || Checkpoint.CODEC
                                                                .decode(encoded)
                                                                .time()
                                                        <= request.laterThan()
                                        ? new CheckpointReply.None()
                                        : chunk(environment.random().nextLong(), encoded, 0))));
        messenger.answer(ChunkRequest.class, CheckpointReply.class, (from, request, reply) -> {
            Offer offer = offers.remove(request.offerId());
            if (offer != null) {
                offer.expiry().cancel();
                reply.accept(chunk(request.offerId(), offer.encoded(), request.offset()));
            }
        });
    }

    /** Asks the replicas in turn. */
    void search(List<String> replicas, CheckpointRequest request, Consumer<Search> then) {
        search(replicas, request, true, then);
    }

    private void search(List<String> replicas, CheckpointRequest request, boolean allAnswered, Consumer<Search> then) {
        if (replicas.isEmpty()) {
            then.accept(new Search.NotFound(allAnswered));
            return;
        }
        List<String> rest = replicas.subList(1, replicas.size());
        receive(replicas.get(0), request, new ByteWriter(), outcome -> {
            if (outcome instanceof Search.NotFound notFound) {
                search(rest, request, allAnswered && notFound.allAnswered(), then);
            } else {
                then.accept(outcome);
            }
        });
    }

    private void receive(String from, Record request, ByteWriter received, Consumer<Search> then) {
        messenger.ask(
                from,
                request,
                CheckpointReply.class,
                received.size() == 0 ? FIRST_CHUNK_WITHIN_MS : CHUNK_WITHIN_MS,
                reply -> {
                    if (!(reply instanceof CheckpointReply.Chunk chunk)) {
                        then.accept(new Search.NotFound(true));
                    } else if (received.putRaw(chunk.bytes()).size() < chunk.totalBytes()) {
                        receive(from, new ChunkRequest(chunk.offerId(), received.size()), received, then);
                    } else {
                        then.accept(new Search.Found(Checkpoint.CODEC.decode(received.view())));
                    }
                },
                () -> then.accept(new Search.NotFound(false)));
    }

    private CheckpointReply chunk(long offerId, Bytes encoded, int offset) {
        int length = Math.min(CHUNK_BYTES, encoded.length() - offset);
        if (offset + length < encoded.length()) {
            offers.put(
                    offerId,
                    new Offer(encoded, environment.loop().schedule(KEEP_OFFER_MS, () -> offers.remove(offerId))));
        }
        return new CheckpointReply.Chunk(offerId, encoded.length(), encoded.slice(offset, length));
    }
}
