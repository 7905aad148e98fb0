package dev.millrace.records.wire;

import java.util.function.Consumer;

/**
 * The binary form of a message, plan or stored value, derived from its type.
 *
 * <p>It covers records, sealed interfaces of records, enums, lists, {@code @Nullable} components, boolean, int, long,
 * double, String, byte[], int[], long[] and {@link Bytes}. A {@code Bytes} is decoded as a view of the input, and a
 * byte[] as a copy. Components, enum constants and permitted types go by position, so changing their order changes
 * the format. A sealed interface needs a {@code permits} clause: without one, the order is that in which the compiler
 * happened to meet the types.
 */
public interface Codec<T> {
    void write(T value, ByteWriter out);

    T read(ByteReader in);

    default Bytes encode(T value) {
        ByteWriter out = new ByteWriter();
        write(value, out);
        return out.view();
    }

    /** Gives the same bytes in pieces, each of which lasts only until the next. */
    default void encode(T value, Consumer<Bytes> sink) {
        ByteWriter out = new ByteWriter(64, sink);
        write(value, out);
        sink.accept(out.view());
    }

    /** The length of its bytes, which are not kept. */
    default long sizeOf(T value) {
        long[] size = {0};
        encode(value, piece -> size[0] += piece.length());
        return size[0];
    }

    default T decode(Bytes bytes) {
        return decodeRest(new ByteReader(bytes));
    }

    default T decodeRest(ByteReader in) {
        T value = read(in);
        if (in.remaining() != 0) {
            throw new MalformedBytesException(in.remaining() + " bytes are left over");
        }
        return value;
    }

    static <T> Codec<T> of(Class<T> type) {
        return DerivedCodecs.of(type);
    }
}
