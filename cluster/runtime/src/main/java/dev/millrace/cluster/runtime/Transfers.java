package dev.millrace.cluster.runtime;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies values that are in memory, each by a {@link Fetch}. Beyond their first pieces, those from one node come one after another, so they
 * never crowd its link. The giver keeps them for as long as the taker is asking for any.
 */
public final class Transfers {
    /** If a giver falls silent, those that wait for it need not each find that out. */
    private static final long SILENT_MS = 900;

    /** Asks for the first piece of a value. */
    public interface Request {
        Piece.Wanted wanted();

        /** A node fetches only one value of a subject at a time. */
        String subject();
    }

    record NextPiece(Piece.Wanted wanted) {}

    /** What came of asking some nodes. */
    public sealed interface Search permits Search.Found, Search.NotFound {
        record Found(Bytes value) implements Search {}

        record NotFound(boolean allAnswered) implements Search {}
    }

    /** The end of a value, which takes in all that its taker may still lack. */
    private record Offer(String taker, String subject, int wholeBytes, Bytes end) {}

    private final Environment environment;
    private final Messenger messenger;
    private final Map<Long, Offer> offers = new HashMap<>();
    private final Map<String, Long> askedAtMs = new HashMap<>();

    /** By giver. The first is being fetched. */
    private final Map<String, Deque<Gatherer>> queues = new HashMap<>();

    public Transfers(Environment environment, Messenger messenger) {
        this.environment = environment;
        this.messenger = messenger;
        messenger.answer(
                NextPiece.class, Piece.class, (from, request, reply) -> reply.accept(next(from, request.wanted())));
    }

    /** The source gives the value that a request of this type asks for, or null. No value is empty. */
    public <Q extends Record & Request> void serve(Class<Q> type, BiConsumer<Q, Consumer<@Nullable Bytes>> source) {
        messenger.answer(
                type,
                Piece.class,
                (from, request, reply) -> source.accept(
                        request, value -> reply.accept(value == null ? Piece.NONE : first(from, request, value))));
    }

    /** Asks the nodes in turn. */
    public void search(List<String> nodes, Function<Piece.Wanted, Record> first, Consumer<Search> then) {
        search(nodes, wanted -> wanted.offset() == 0 ? first.apply(wanted) : new NextPiece(wanted), true, then);
    }

    private void search(
            List<String> nodes, Function<Piece.Wanted, Record> requestFor, boolean allAnswered, Consumer<Search> then) {
        if (nodes.isEmpty()) {
            then.accept(new Search.NotFound(allAnswered));
            return;
        }
        Gatherer gatherer = new Gatherer(nodes.get(0), outcome -> {
            if (outcome instanceof Search.NotFound notFound) {
                search(nodes.subList(1, nodes.size()), requestFor, allAnswered && notFound.allAnswered(), then);
            } else {
                then.accept(outcome);
            }
        });
        new Fetch(environment.clock(), messenger, nodes.get(0), requestFor, gatherer).begin();
    }

    private Piece first(String taker, Request request, Bytes value) {
        long version = environment.random().nextLong();
        if (value.length() > request.wanted().mostBytes()) {
            String subject = request.subject();
            offers.values()
                    .removeIf(old -> old.taker().equals(taker) && old.subject().equals(subject));
            offers.put(version, new Offer(taker, subject, value.length(), value));
            expireOnceIdle(taker, version);
        }
        return Piece.of(version, value.length(), value, request.wanted());
    }

    private Piece next(String taker, Piece.Wanted wanted) {
        askedAtMs.put(taker, environment.clock().steadyMs());
        Offer offer = offers.get(wanted.version());
        if (offer == null || offer.wholeBytes() - wanted.offset() > offer.end().length()) {
            return Piece.NONE;
        }
        int lacking = (int) (offer.wholeBytes() - wanted.offset());
        Bytes rest = offer.end().slice(offer.end().length() - lacking, lacking);
        if (lacking <= wanted.mostBytes()) {
            // The last piece may be lost too. Keeping a copy of it lets go of the rest at once.
            offers.put(
                    wanted.version(), new Offer(taker, offer.subject(), offer.wholeBytes(), Bytes.of(rest.toArray())));
        }
        return Piece.of(wanted.version(), offer.wholeBytes(), rest, wanted);
    }

    private void expireOnceIdle(String taker, long version) {
        long sinceMs = environment.clock().steadyMs();
        environment.loop().schedule(Fetch.LONGEST_PAUSE_MS, () -> {
            if (askedAtMs.getOrDefault(taker, sinceMs) > sinceMs) {
                expireOnceIdle(taker, version);
            } else {
                offers.remove(version);
            }
        });
    }

    private final class Gatherer implements Fetch.Receiver {
        private final String from;
        private final Consumer<Search> then;
        private final Deque<Gatherer> queue;
        private @Nullable ByteWriter received;
        private Consumer<Boolean> onTurn = goesOn -> {};

        Gatherer(String from, Consumer<Search> then) {
            this.from = from;
            this.then = then;
            queue = queues.computeIfAbsent(from, unused -> new ArrayDeque<>());
        }

        @Override
        public void take(Piece piece, long offset, Consumer<Boolean> goOn) {
            if (offset == 0 && piece.bytes().length() < piece.wholeBytes()) {
                queue.add(this);
                if (queue.size() > 1) {
                    onTurn = goesOn -> goOn.accept(goesOn && keep(piece));
                    return;
                }
            }
            goOn.accept(keep(piece));
        }

        private boolean keep(Piece piece) {
            if (received == null) {
                int bytes = (int) piece.wholeBytes();
                FreeHeap heap = environment.memory().freeHeap();
                received = LargeArrays.tryToMake(
                        "a copy from " + from, () -> heap.spend(bytes, () -> new ByteWriter(bytes)));
            }
            if (received != null) {
                received.putRaw(piece.bytes());
            }
            return received != null;
        }

        @Override
        public void onEnd(Fetch.End end) {
            if (queue.remove(this) && !queue.isEmpty()) {
                Gatherer next = queue.getFirst();
                boolean isWorthAsking = end == Fetch.End.WHOLE || messenger.silenceMs(from) < SILENT_MS;
                environment.loop().execute(() -> next.onTurn.accept(isWorthAsking));
            }
            then.accept(
                    end == Fetch.End.WHOLE
                            ? new Search.Found(Objects.requireNonNull(received).view())
                            : new Search.NotFound(end == Fetch.End.DENIED));
        }
    }
}
