package dev.millrace.records.wire;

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

    default T decode(Bytes bytes) {
        ByteReader in = new ByteReader(bytes);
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
