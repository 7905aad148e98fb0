package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.records.text.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes records as JSON objects, with their components in snake_case and null ones left out. Jackson's databind could
 * do it, for 15 MB more memory in every node.
 */
final class Json {
    private record Field(SerializableString name, Method accessor) {}

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Arrays.stream(type.getRecordComponents()).map(Json::fieldOf).toList();
        }
    };

    private Json() {}

    static byte[] toBytes(Record document) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
        try (JsonGenerator out = JsonValues.newGenerator(bytes)) {
            writeLine(document, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static void writeLine(Record document, JsonGenerator out) throws IOException {
        write(document, out);
        out.writeRaw('\n');
    }

    /** Into an object that the caller has started. */
    static void writeFields(Record record, JsonGenerator out) throws IOException {
        for (Field field : FIELDS.get(record.getClass())) {
            Object component = read(field, record);
            if (component != null) {
                out.writeFieldName(field.name());
                write(component, out);
            }
        }
    }

    private static void write(Object value, JsonGenerator out) throws IOException {
        if (value instanceof Record record) {
            out.writeStartObject();
            writeFields(record, out);
            out.writeEndObject();
        } else if (value instanceof Map<?, ?> map) {
            out.writeStartObject();
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                out.writeFieldName(entry.getKey().toString());
                write(entry.getValue(), out);
            }
            out.writeEndObject();
        } else if (value instanceof Collection<?> elements) {
            out.writeStartArray();
            for (Object element : elements) {
                write(element, out);
            }
            out.writeEndArray();
        } else {
            out.writeObject(value);
        }
    }

    private static Field fieldOf(RecordComponent component) {
        String name = component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
        return new Field(new SerializedString(name), component.getAccessor());
    }

    private static @Nullable Object read(Field field, Record record) {
        try {
            return field.accessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read " + field.accessor(), e);
        }
    }
}
