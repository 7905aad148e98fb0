package dev.millrace.cluster.runtime;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies large values from one node to another, a chunk at a time so that live messages can pass. */
public final class Transfers {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long FIRST_CHUNK_WITHIN_MS = 2000;
    private static final long CHUNK_WITHIN_MS = 1000;
    private static final long KEEP_OFFER_MS = 3000;

    record ChunkRequest(long offerId, int offset) {}

    sealed interface ChunkReply permits ChunkReply.Chunk, ChunkReply.None {
        record Chunk(long offerId, int totalBytes, Bytes bytes) implements ChunkReply, Bulk {}

        record None() implements ChunkReply {}
    }

    /** What came of asking some nodes. */
    public sealed interface Search permits Search.Found, Search.NotFound {
        record Found(Bytes value) implements Search {}

        record NotFound(boolean allAnswered) implements Search {}
    }

    private record Offer(Bytes value, Loop.Timer expiry) {}

    private final Environment environment;
    private final Messenger messenger;
    private final Map<Long, Offer> offers = new HashMap<>();

    public Transfers(Environment environment, Messenger messenger) {
        this.environment = environment;
        this.messenger = messenger;
        messenger.answer(ChunkRequest.class, ChunkReply.class, (from, request, reply) -> {
            Offer offer = offers.remove(request.offerId());
            if (offer != null) {
                offer.expiry().cancel();
                reply.accept(chunk(request.offerId(), offer.value(), request.offset()));
            }
        });
    }

    /** The source gives the value that a request of this type asks for, or null. */
    public <Q extends Record> void serve(Class<Q> type, BiConsumer<Q, Consumer<@Nullable Bytes>> source) {
        messenger.answer(
                type,
                ChunkReply.class,
                (from, request, reply) -> source.accept(
                        request,
                        value -> reply.accept(
                                value == null
                                        ? new ChunkReply.None()
                                        : chunk(environment.random().nextLong(), value, 0))));
    }

    /** Asks the nodes in turn. */
    public void search(List<String> nodes, Record request, Consumer<Search> then) {
        search(nodes, request, true, then);
    }

    private void search(List<String> nodes, Record request, boolean allAnswered, Consumer<Search> then) {
        if (nodes.isEmpty()) {
            then.accept(new Search.NotFound(allAnswered));
            return;
        }
        List<String> rest = nodes.subList(1, nodes.size());
        receive(nodes.get(0), request, null, outcome -> {
            if (outcome instanceof Search.NotFound notFound) {
                search(rest, request, allAnswered && notFound.allAnswered(), then);
            } else {
                then.accept(outcome);
            }
        });
    }

    private void receive(String from, Record request, @Nullable ByteWriter begun, Consumer<Search> then) {
        messenger.ask(
                from,
                request,
                ChunkReply.class,
                begun == null ? FIRST_CHUNK_WITHIN_MS : CHUNK_WITHIN_MS,
                reply -> {
                    if (!(reply instanceof ChunkReply.Chunk chunk)) {
                        then.accept(new Search.NotFound(true));
                        return;
                    }
                    ByteWriter received = begun != null
                            ? begun
                            : LargeArrays.tryToMake("a copy from " + from, () -> new ByteWriter(chunk.totalBytes()));
                    if (received == null) {
                        then.accept(new Search.NotFound(false));
                    } else if (received.putRaw(chunk.bytes()).size() < chunk.totalBytes()) {
                        receive(from, new ChunkRequest(chunk.offerId(), received.size()), received, then);
                    } else {
                        then.accept(new Search.Found(received.view()));
                    }
                },
                () -> then.accept(new Search.NotFound(false)));
    }

    private ChunkReply chunk(long offerId, Bytes value, int offset) {
        int length = Math.min(CHUNK_BYTES, value.length() - offset);
        if (offset + length < value.length()) {
            offers.put(
                    offerId,
                    new Offer(value, environment.loop().schedule(KEEP_OFFER_MS, () -> offers.remove(offerId))));
        }
        return new ChunkReply.Chunk(offerId, value.length(), value.slice(offset, length));
    }
}
