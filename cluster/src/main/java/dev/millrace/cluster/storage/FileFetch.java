package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Brings another node's {@link SealedFile} to this disk, checks it, and reads it. Neither node holds more than a piece at a time, and
 * the other keeps nothing between two requests.
 */
public final class FileFetch<T> {
    private static final long FIRST_PIECE_WITHIN_MS = 2000;
    private static final long PIECE_WITHIN_MS = 1000;

    /** Once the copy is under way, a lost message is not worth starting again for. */
    private static final int TRIES_PER_PIECE = 4;

    /**
     * The answer to a request for a piece.
     *
     * @param piece null if the node has no such file
     * @param note what else the reader of the file must know; only the first piece's counts
     */
    public record Reply(SealedFile.@Nullable Piece piece, Bytes note) implements Bulk {
        public static final Reply NONE = new Reply(null, Bytes.EMPTY);
    }

    /**
     * What to fetch, and how to read it.
     *
     * @param spool where the copy is kept until it has been read
     * @param io for everything that touches the spool
     * @param requestAt the request for the piece at an offset
     * @param reader takes the content and the note, on {@code io}
     * @param isWanted once it says no, the fetch ends without a word
     */
    public record Order<T>(
            SealedFile spool,
            WorkQueue io,
            LongFunction<Record> requestAt,
            BiFunction<ByteReader, Bytes, T> reader,
            BooleanSupplier isWanted) {}

    private final Environment environment;
    private final Messenger messenger;
    private final String from;
    private final Order<T> order;
    private final Consumer<@Nullable T> then;
    private Bytes note = Bytes.EMPTY;
    private int checksum;
    private long offset;

    private FileFetch(
            Environment environment, Messenger messenger, String from, Order<T> order, Consumer<@Nullable T> then) {
        this.environment = environment;
        this.messenger = messenger;
        this.from = from;
        this.order = order;
        this.then = then;
    }

    /** Gives null if the node is silent, lacks the file, has a damaged one or rewrites it meanwhile, or if this disk has no room. */
    public static <T> void fetch(
            Environment environment, Messenger messenger, String from, Order<T> order, Consumer<@Nullable T> then) {
        new FileFetch<>(environment, messenger, from, order, then).ask(1);
    }

    private void ask(int tries) {
        messenger.ask(
                from,
                order.requestAt().apply(offset),
                Reply.class,
                offset == 0 ? FIRST_PIECE_WITHIN_MS : PIECE_WITHIN_MS,
                this::take,
                () -> {
                    if (tries > 1) {
                        ask(tries - 1);
                    } else {
                        take(Reply.NONE);
                    }
                });
    }

    private void take(Reply reply) {
        SealedFile.Piece piece = reply.piece();
        if (offset == 0 && piece != null) {
            note = reply.note();
            checksum = piece.checksum();
        }
        if (piece == null || piece.checksum() != checksum || !order.isWanted().getAsBoolean()) {
            finish(false);
            return;
        }
        order.io().submit(() -> store(piece), stored -> {
            offset += piece.bytes().length();
            if (stored && offset < piece.fileBytes()) {
                ask(TRIES_PER_PIECE);
            } else {
                finish(stored);
            }
        });
    }

    /** The rest must fit twice, which leaves room for the disk's other writers. */
    private boolean store(SealedFile.Piece piece) {
        if (environment.disk().freeBytes() < 2 * (piece.fileBytes() - offset)) {
            return false;
        }
        try (Disk.File file = environment.disk().open(order.spool().path())) {
            if (offset == 0) {
                file.truncate(0);
            }
            file.append(piece.bytes());
        }
        return true;
    }

    private void finish(boolean isWhole) {
        order.io().<@Nullable T>submit(() -> readAndDelete(isWhole), value -> {
            if (order.isWanted().getAsBoolean()) {
                then.accept(value);
            }
        });
    }

    private @Nullable T readAndDelete(boolean isWhole) {
        SealedFile spool = order.spool();
        T value = isWhole && spool.check().isIntact()
                ? spool.readWith(in -> order.reader().apply(in, note))
                : null;
        spool.delete();
        return value;
    }
}
