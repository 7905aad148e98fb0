package dev.millrace.records.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record is its components in order. One that may be null has a presence byte before it.
 *
 * <p>Components are read from their fields. That takes no code for each type, so all records share two methods, which are soon compiled and
 * stay in the processor's cache.
 */
final class RecordCodec implements Codec<Object> {
    /** Most components are numbers, and those take neither a box nor a call to a codec to write. */
    private enum Kind {
        INT,
        LONG,
        OTHER
    }

    private record Component(Field field, Kind kind, Codec<Object> codec, boolean nullable, boolean appended) {}

    private static final Bytes ZEROS = Bytes.of(new byte[Long.BYTES]);

    private final Component[] components;
    private final Constructor<?> constructor;

    /** The components from this one on are {@linkplain Appended#omitsEmpty omitted} while they and all after them are empty. */
    private final int firstOmittable;

    RecordCodec(Class<?> type) {
        RecordComponent[] declared = type.getRecordComponents();
        components = new Component[declared.length];
        try {
            for (int i = 0; i < declared.length; i++) {
                components[i] = component(declared[i], type.getDeclaredField(declared[i].getName()));
            }
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(type + " lacks a field or its canonical constructor", e);
        }
        constructor.setAccessible(true);
        int first = declared.length;
        while (first > 0
                && components[first - 1].appended
                && declared[first - 1].getAnnotation(Appended.class).omitsEmpty()) {
            first--;
        }
        firstOmittable = first;
    }

    private static Component component(RecordComponent declared, Field field) {
        field.setAccessible(true);
        return new Component(
                field,
                field.getType() == long.class ? Kind.LONG : field.getType() == int.class ? Kind.INT : Kind.OTHER,
                DerivedCodecs.of(declared.getGenericType()),
                declared.getAnnotatedType().isAnnotationPresent(Nullable.class),
                declared.isAnnotationPresent(Appended.class));
    }

    @Override
    public void write(Object record, ByteWriter out) {
        try {
            int count = components.length;
            while (count > firstOmittable && List.of().equals(components[count - 1].field.get(record))) {
                count--;
            }
            for (int i = 0; i < count; i++) {
                Component component = components[i];
                if (component.kind == Kind.OTHER) {
                    writeOther(component, component.field.get(record), out);
                } else {
                    out.putSigned(component.field.getLong(record));
                }
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void writeOther(Component component, @Nullable Object value, ByteWriter out) {
        if (component.nullable) {
            out.putByte(value == null ? 0 : 1);
        }
        if (value != null || !component.nullable) {
            component.codec.write(Objects.requireNonNull(value), out);
        }
    }

    @Override
    public Object read(ByteReader in) {
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            Component component = components[i];
            ByteReader source = component.appended && in.remaining() == 0 ? new ByteReader(ZEROS) : in;
            if (component.kind == Kind.LONG) {
                values[i] = source.getSigned();
            } else if (component.kind == Kind.INT) {
                values[i] = (int) source.getSigned();
            } else if (!component.nullable || source.getByte() != 0) {
                values[i] = component.codec.read(source);
            }
        }
        try {
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new MalformedBytesException(constructor.getName() + " refused its values: " + e.getCause());
        }
    }
}
