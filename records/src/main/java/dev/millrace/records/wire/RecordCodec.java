package dev.millrace.records.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record is its components in order. One that may be null has a presence byte before it. */
final class RecordCodec implements Codec<Object> {
    private record Component(Method accessor, Codec<Object> codec, boolean nullable, boolean appended) {}

    private static final Bytes ZEROS = Bytes.of(new byte[Long.BYTES]);

    private final Component[] components;
    private final Constructor<?> constructor;

    RecordCodec(Class<?> type) {
        RecordComponent[] declared = type.getRecordComponents();
        components = Arrays.stream(declared).map(RecordCodec::component).toArray(Component[]::new);
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type + " has no canonical constructor", e);
        }
        constructor.setAccessible(true);
    }

    private static Component component(RecordComponent declared) {
        Method accessor = declared.getAccessor();
        accessor.setAccessible(true);
        boolean nullable = declared.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return new Component(
                accessor,
                DerivedCodecs.of(declared.getGenericType()),
                nullable,
                declared.isAnnotationPresent(Appended.class));
    }

    @Override
    public void write(Object record, ByteWriter out) {
        for (Component component : components) {
            Object value;
            try {
                value = component.accessor.invoke(record);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
            if (component.nullable) {
                out.putByte(value == null ? 0 : 1);
            }
            if (value != null || !component.nullable) {
                component.codec.write(Objects.requireNonNull(value), out);
            }
        }
    }

    @Override
    public Object read(ByteReader in) {
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            ByteReader source = components[i].appended && in.remaining() == 0 ? new ByteReader(ZEROS) : in;
            if (!components[i].nullable || source.getByte() != 0) {
                values[i] = components[i].codec.read(source);
            }
        }
        try {
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new MalformedBytesException(constructor.getName() + " refused its values: " + e.getCause());
        }
    }
}
