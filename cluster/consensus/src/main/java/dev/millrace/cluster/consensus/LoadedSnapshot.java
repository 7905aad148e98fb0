package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot with its state. The library keeps the one that it installed last, so installing takes the state out.
 *
 * <pre>file = head | a number that is ignored, where release 0.2.0 had the state's length | state</pre>
 */
final class LoadedSnapshot {
    private static final Codec<Snapshot> HEADS = Codec.of(Snapshot.class);

    private final Snapshot head;
    private ReplicatedState.@Nullable Image state;

    LoadedSnapshot(Snapshot head, ReplicatedState.Image state) {
        this.head = head;
        this.state = state;
    }

    static LoadedSnapshot read(ByteReader in, ReplicatedState state) {
        Snapshot head = HEADS.read(in);
        in.getUnsigned();
        return new LoadedSnapshot(head, state.read(in));
    }

    Snapshot head() {
        return head;
    }

    /** One that keeps the state when this is installed. */
    LoadedSnapshot copy() {
        return new LoadedSnapshot(head, Objects.requireNonNull(state));
    }

    /** What a file has before the state. */
    static ByteWriter headOf(Snapshot head) {
        ByteWriter out = new ByteWriter();
        HEADS.write(head, out);
        return out.putUnsigned(0);
    }

    void writeTo(Consumer<Bytes> sink) {
        sink.accept(headOf(head).view());
        Objects.requireNonNull(state).writeTo(sink);
    }

    void install() {
        Objects.requireNonNull(state).install();
        state = null;
    }
}
