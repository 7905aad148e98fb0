package dev.millrace.records.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds each {@link Codec} from its type, once. */
final class DerivedCodecs {
    private static final Map<Type, Codec<?>> BY_TYPE = new ConcurrentHashMap<>(Map.of(
            boolean.class,
                    codec((Boolean value, ByteWriter out) -> out.putByte(value ? 1 : 0), in -> in.getByte() != 0),
            int.class, codec((Integer value, ByteWriter out) -> out.putSigned(value), in -> (int) in.getSigned()),
            long.class, codec((Long value, ByteWriter out) -> out.putSigned(value), ByteReader::getSigned),
            double.class, codec((Double value, ByteWriter out) -> out.putDouble(value), ByteReader::getDouble),
            String.class, codec((String value, ByteWriter out) -> out.putText(value), ByteReader::getText),
            Bytes.class, codec((Bytes value, ByteWriter out) -> out.putBytes(value), ByteReader::getBytes),
            byte[].class,
                    codec(
                            (byte[] value, ByteWriter out) -> out.putBytes(Bytes.of(value)),
                            in -> in.getBytes().toArray()),
            int[].class, codec(DerivedCodecs::writeInts, DerivedCodecs::readInts),
            long[].class, codec(DerivedCodecs::writeLongs, DerivedCodecs::readLongs)));

    static {
        BY_TYPE.put(Integer.class, of(int.class));
        BY_TYPE.put(Long.class, of(long.class));
    }

    private DerivedCodecs() {}

    @SuppressWarnings("unchecked") // Each entry is the codec of its key.
    static <T> Codec<T> of(Type type) {
        Codec<?> codec = BY_TYPE.get(type);
        if (codec == null) {
            codec = derive(type);
            BY_TYPE.put(type, codec);
        }
        return (Codec<T>) codec;
    }

    private static Codec<?> derive(Type type) {
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return new ListCodec(of(list.getActualTypeArguments()[0]));
        } else if (type instanceof Class<?> choice && choice.isEnum()) {
            List<Object> constants = List.of((Object[]) choice.getEnumConstants());
            return codec((value, out) -> out.putUnsigned(constants.indexOf(value)), in -> pick(constants, in));
        } else if (type instanceof Class<?> record && record.isRecord()) {
            return new RecordCodec(record);
        } else if (type instanceof Class<?> sealed && sealed.isSealed()) {
            return new ChoiceCodec(sealed);
        }
        throw new IllegalArgumentException("no codec for " + type);
    }

    private record ListCodec(Codec<Object> element) implements Codec<List<Object>> {
        @Override
        public void write(List<Object> values, ByteWriter out) {
            int size = values.size();
            out.putUnsigned(size);
            if (size > 0) {
                for (Object value : values.toArray()) {
                    element.write(value, out);
                }
            }
        }

        @Override
        public List<Object> read(ByteReader in) {
            Object[] values = new Object[in.getCount()];
            for (int i = 0; i < values.length; i++) {
                values[i] = element.read(in);
            }
            return List.of(values);
        }
    }

    /** A sealed type is the position of its case, and then that. */
    private static final class ChoiceCodec implements Codec<Object> {
        private final List<Case> cases;

        ChoiceCodec(Class<?> sealed) {
            cases = Arrays.stream(sealed.getPermittedSubclasses())
                    .map(Case::new)
                    .toList();
        }

        @Override
        public void write(Object value, ByteWriter out) {
            int index = 0;
            while (!cases.get(index).type.isInstance(value)) {
                index++;
            }
            cases.get(index).codec().write(value, out.putUnsigned(index));
        }

        @Override
        public Object read(ByteReader in) {
            return in.getNested(pick(cases, in).codec());
        }
    }

    /** Its codec is looked up at the first use, which lets a type contain itself. */
    private static final class Case {
        final Class<?> type;
        private volatile @Nullable Codec<Object> codec;

        Case(Class<?> type) {
            this.type = type;
        }

        Codec<Object> codec() {
            Codec<Object> known = codec;
            if (known == null) {
                known = of(type);
                codec = known;
            }
            return known;
        }

        @Override
        public String toString() {
            return type.toString();
        }
    }

    private static <T> T pick(List<T> choices, ByteReader in) {
        long index = in.getUnsigned();
        if (index < 0 || index >= choices.size()) {
            throw new MalformedBytesException("choice " + index + " of " + choices);
        }
        return choices.get((int) index);
    }

    private static void writeInts(int[] values, ByteWriter out) {
        out.putUnsigned(values.length);
        for (int value : values) {
            out.putSigned(value);
        }
    }

    private static int[] readInts(ByteReader in) {
        int[] values = new int[in.getCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = (int) in.getSigned();
        }
        return values;
    }

    private static void writeLongs(long[] values, ByteWriter out) {
        out.putUnsigned(values.length);
        for (long value : values) {
            out.putSigned(value);
        }
    }

    private static long[] readLongs(ByteReader in) {
        long[] values = new long[in.getCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = in.getSigned();
        }
        return values;
    }

    private static <T> Codec<T> codec(BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
        return new Codec<>() {
            @Override
            public void write(T value, ByteWriter out) {
                writer.accept(value, out);
            }

            @Override
            public T read(ByteReader in) {
                return reader.apply(in);
            }
        };
    }
}
