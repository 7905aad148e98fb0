package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Fetch;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings another node's {@link SealedFile} to this disk, checks it, and reads it. Neither node holds more than a piece at a time, and
 * the other keeps nothing between two requests.
 */
public final class FileFetch<T> implements Fetch.Receiver {
    /**
     * What to fetch, and how to read it.
     *
     * @param spool where the copy is kept until it has been read
     * @param io for everything that touches the spool
     * @param requestFor the request for a piece
     * @param makeRoom runs on the loop once the copy is whole and sound on this disk, before it is read
     * @param reader takes the content and the note, on {@code io}
     * @param isWanted once it says no, the fetch ends without a word
     */
    public record Order<T>(
            SealedFile spool,
            WorkQueue io,
            Function<Piece.Wanted, Record> requestFor,
            Runnable makeRoom,
            BiFunction<ByteReader, Bytes, T> reader,
            BooleanSupplier isWanted) {}

    private final Environment environment;
    private final Order<T> order;
    private final Consumer<@Nullable T> then;
    private Bytes note = Bytes.EMPTY;

    private FileFetch(Environment environment, Order<T> order, Consumer<@Nullable T> then) {
        this.environment = environment;
        this.order = order;
        this.then = then;
    }

    /** Gives null if the node is silent, lacks the file, has a damaged one or rewrites it meanwhile, or if this disk has no room. */
    public static <T> void fetch(
            Environment environment, Messenger messenger, String from, Order<T> order, Consumer<@Nullable T> then) {
        new Fetch(environment.clock(), messenger, from, order.requestFor(), new FileFetch<>(environment, order, then))
                .begin();
    }

    @Override
    public void take(Piece piece, long offset, Consumer<Boolean> goOn) {
        if (offset == 0) {
            note = piece.note();
        }
        if (order.isWanted().getAsBoolean()) {
            order.io().submit(() -> store(piece, offset), goOn);
        } else {
            goOn.accept(false);
        }
    }

    /** The rest must fit twice, which leaves room for the disk's other writers. */
    private boolean store(Piece piece, long offset) {
        if (environment.disk().freeBytes() < 2 * (piece.wholeBytes() - offset)) {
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

    @Override
    public void onEnd(Fetch.End end) {
        order.io().submit(() -> end == Fetch.End.WHOLE && order.spool().check().isIntact(), this::read);
    }

    private void read(boolean isSound) {
        if (isSound && order.isWanted().getAsBoolean()) {
            order.makeRoom().run();
        }
        order.io().<@Nullable T>submit(() -> readAndDelete(isSound), value -> {
            if (order.isWanted().getAsBoolean()) {
                then.accept(value);
            }
        });
    }

    private @Nullable T readAndDelete(boolean isSound) {
        SealedFile spool = order.spool();
        T value = isSound ? spool.readWith(in -> order.reader().apply(in, note)) : null;
        spool.delete();
        return value;
    }
}
