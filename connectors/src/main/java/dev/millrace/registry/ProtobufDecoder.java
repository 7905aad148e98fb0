package dev.millrace.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads Protobuf by its writer's schema.
 *
 * <pre>body = how many places follow | the place of the message's type in the file | of one inside that ... | message</pre>
 *
 * With no place, it is the file's first. The numbers are zigzag varints.
 */
final class ProtobufDecoder implements Decoder {
    private final List<Descriptor> types;
    private final Map<Descriptor, List<String>> fieldsByType = new ConcurrentHashMap<>();

    ProtobufDecoder(SchemaRegistry.Registered registered) {
        types = ProtoFiles.compile(registered).getMessageTypes();
    }

    @Override
    public List<String> write(byte[] message, int from, JsonGenerator out) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(message, from, message.length - from);
        int places = in.readSInt32();
        Descriptor type = typeAt(places <= 0 ? places : in.readSInt32(), types);
        for (int depth = 1; depth < places; depth++) {
            type = typeAt(in.readSInt32(), type.getNestedTypes());
        }
        DynamicMessage parsed = DynamicMessage.parseFrom(type, in);
        in.checkLastTagWas(0);
        write(parsed, out);
        return fieldsByType.computeIfAbsent(
                type,
                named ->
                        named.getFields().stream().map(FieldDescriptor::getName).toList());
    }

    private static Descriptor typeAt(int place, List<Descriptor> types) throws IOException {
        if (place < 0 || place >= types.size()) {
            throw new IOException("it names a message type that the schema lacks");
        }
        return types.get(place);
    }

    private static void write(DynamicMessage message, JsonGenerator out) throws IOException {
        Descriptor type = message.getDescriptorForType();
        // A field of the wrong kind counts as unknown too, and would else be read as 0.
        if (!message.getUnknownFields().isEmpty()) {
            throw new IOException("the fields "
                    + message.getUnknownFields().asMap().keySet() + " are not as " + type.getName() + " declares them");
        } else if (type.getFullName().equals("google.protobuf.Timestamp")) {
            long seconds = (Long) message.getField(type.findFieldByNumber(1));
            Decoder.writeTime(
                    Instant.ofEpochSecond(seconds, (Integer) message.getField(type.findFieldByNumber(2)))
                            .toEpochMilli(),
                    out);
        } else if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
            write(type.findFieldByNumber(1), message.getField(type.findFieldByNumber(1)), out);
        } else {
            out.writeStartObject();
            for (FieldDescriptor field : type.getFields()) {
                writeField(field, message, out);
            }
            out.writeEndObject();
        }
    }

    /** A field that was left out is 0 or the like, unless the schema can tell that from none. */
    private static void writeField(FieldDescriptor field, DynamicMessage message, JsonGenerator out)
            throws IOException {
        if (field.isRepeated()
                ? message.getRepeatedFieldCount(field) == 0
                : field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field)) {
            return;
        }
        out.writeFieldName(field.getName());
        Object value = message.getField(field);
        if (field.isMapField()) {
            List<FieldDescriptor> parts = field.getMessageType().getFields();
            out.writeStartObject();
            for (Object entry : (List<?>) value) {
                out.writeFieldName(
                        ((DynamicMessage) entry).getField(parts.get(0)).toString());
                write(parts.get(1), ((DynamicMessage) entry).getField(parts.get(1)), out);
            }
            out.writeEndObject();
        } else if (field.isRepeated()) {
            out.writeStartArray();
            for (Object element : (List<?>) value) {
                write(field, element, out);
            }
            out.writeEndArray();
        } else {
            write(field, value, out);
        }
    }

    private static void write(FieldDescriptor field, Object value, JsonGenerator out) throws IOException {
        switch (field.getType()) {
            case BOOL -> out.writeBoolean((Boolean) value);
            case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 -> out.writeNumber(((Number) value).longValue());
            case UINT32, FIXED32 -> out.writeNumber(Integer.toUnsignedLong((Integer) value));
            case UINT64, FIXED64 -> out.writeNumber(Long.toUnsignedString((Long) value));
            case FLOAT -> out.writeNumber((Float) value);
            case DOUBLE -> out.writeNumber((Double) value);
            case STRING -> out.writeString((String) value);
            case BYTES -> out.writeBinary(((ByteString) value).toByteArray());
            case ENUM -> out.writeString(nameOf((EnumValueDescriptor) value));
            case MESSAGE, GROUP -> write((DynamicMessage) value, out);
        }
    }

    private static String nameOf(EnumValueDescriptor value) {
        return value.getIndex() < 0 ? Integer.toString(value.getNumber()) : value.getName();
    }
}
