package dev.millrace.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads Avro by its writer's schema, straight into JSON. Avro's own datum reader would allocate whatever a damaged length asks for. */
final class AvroDecoder implements Decoder {
    /** A decimal's text takes time that grows with the square of its length. */
    private static final int MOST_DECIMAL_BYTES = 64;

    private final Schema schema;
    private final @Nullable List<String> fields;

    AvroDecoder(SchemaRegistry.Registered registered) {
        // The registry has accepted them, perhaps by an older Avro's rules, and neither matters for reading.
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        registered.references().values().forEach(parser::parse);
        schema = parser.parse(registered.text());
        fields = schema.getType() == Schema.Type.RECORD
                ? schema.getFields().stream().map(Schema.Field::name).toList()
                : null;
    }

    @Override
    public @Nullable List<String> write(byte[] message, int from, JsonGenerator out) throws IOException {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(message, from, message.length - from, null);
        new Reading(in, message.length, out).write(schema);
        if (!in.isEnd()) {
            throw new IOException("bytes are left over");
        }
        return fields;
    }

    private record Reading(BinaryDecoder in, int messageBytes, JsonGenerator out) {
        void write(Schema type) throws IOException {
            switch (type.getType()) {
                case NULL -> out.writeNull();
                case BOOLEAN -> out.writeBoolean(pick(List.of(false, true), bytes(1)[0]));
                case INT -> writeInteger(in.readInt(), type.getLogicalType());
                case LONG -> writeInteger(in.readLong(), type.getLogicalType());
                case FLOAT -> out.writeNumber(in.readFloat());
                case DOUBLE -> out.writeNumber(in.readDouble());
                case STRING -> writeText(text());
                case BYTES -> writeBytes(bytes(in.readLong()), type.getLogicalType());
                case FIXED -> writeBytes(bytes(type.getFixedSize()), type.getLogicalType());
                case ENUM -> out.writeString(pick(type.getEnumSymbols(), in.readEnum()));
                case UNION -> write(pick(type.getTypes(), in.readIndex()));
                case RECORD -> writeRecord(type);
                case ARRAY -> writeArray(type.getElementType());
                case MAP -> writeMap(type.getValueType());
            }
        }

        /** Null fields are left out, since a wide schema may have hundreds. */
        private void writeRecord(Schema type) throws IOException {
            out.writeStartObject();
            for (Schema.Field field : type.getFields()) {
                Schema chosen =
                        field.schema().isUnion() ? pick(field.schema().getTypes(), in.readIndex()) : field.schema();
                if (chosen.getType() != Schema.Type.NULL) {
                    out.writeFieldName(field.name());
                    write(chosen);
                }
            }
            out.writeEndObject();
        }

        private void writeArray(Schema element) throws IOException {
            out.writeStartArray();
            for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
                write(element);
            }
            out.writeEndArray();
        }

        private void writeMap(Schema value) throws IOException {
            out.writeStartObject();
            for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
                out.writeFieldName(new String(text(), StandardCharsets.UTF_8));
                write(value);
            }
            out.writeEndObject();
        }

        private void writeInteger(long value, @Nullable LogicalType meaning) throws IOException {
            switch (meaning == null ? "" : meaning.getName()) {
                case "timestamp-millis", "local-timestamp-millis" -> Decoder.writeTime(value, out);
                case "timestamp-micros", "local-timestamp-micros" -> Decoder.writeTime(Math.floorDiv(value, 1000), out);
                case "timestamp-nanos", "local-timestamp-nanos" ->
                    Decoder.writeTime(Math.floorDiv(value, 1_000_000), out);
                case "date" -> out.writeString(LocalDate.ofEpochDay(value).toString());
                default -> out.writeNumber(value);
            }
        }

        private void writeText(byte[] text) throws IOException {
            out.writeUTF8String(text, 0, text.length);
        }

        private byte[] text() throws IOException {
            byte[] text = bytes(in.readLong());
            if (Utf8.validLength(Bytes.of(text)) < text.length) {
                throw new IOException("a string is not valid UTF-8");
            }
            return text;
        }

        private void writeBytes(byte[] value, @Nullable LogicalType meaning) throws IOException {
            if (!(meaning instanceof LogicalTypes.Decimal decimal)) {
                out.writeBinary(value);
            } else if (value.length > MOST_DECIMAL_BYTES) {
                throw new IOException("a decimal has over " + MOST_DECIMAL_BYTES + " bytes");
            } else {
                out.writeString(new BigDecimal(new BigInteger(value), decimal.getScale())
                        .stripTrailingZeros()
                        .toPlainString());
            }
        }

        private byte[] bytes(long length) throws IOException {
            if (length < 0 || length > messageBytes) {
                throw new EOFException();
            }
            byte[] bytes = new byte[(int) length];
            in.readFixed(bytes);
            return bytes;
        }

        private static <T> T pick(List<T> choices, int index) throws IOException {
            if (index < 0 || index >= choices.size()) {
                throw new IOException("a union, enum or boolean has no choice " + index);
            }
            return choices.get(index);
        }
    }
}
