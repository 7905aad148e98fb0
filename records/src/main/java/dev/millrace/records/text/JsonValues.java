package dev.millrace.records.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes values as the HTTP API gives them: doubles in the fewest digits that restore them, times as epoch ms. */
public final class JsonValues {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .rootValueSeparator((String) null)
            .build();

    private JsonValues() {}

    /** A UTF-8 generator that puts nothing between top-level values. End a line with {@code writeRaw('\n')}. */
    public static JsonGenerator newGenerator(OutputStream out) throws IOException {
        return JSON.createGenerator(out);
    }

    /** Field names, escaped once for all the rows that use them. */
    public static SerializableString[] fieldNames(List<String> names) {
        return names.stream().map(SerializedString::new).toArray(SerializableString[]::new);
    }

    /** Writes a row of the batch's first columns as fields of an object that the caller has started. */
    public static void writeFields(SerializableString[] names, ColumnBatch batch, int row, JsonGenerator out)
            throws IOException {
        for (int index = 0; index < names.length; index++) {
            out.writeFieldName(names[index]);
            writeValue(batch.column(index), row, out);
        }
    }

    public static void writeValue(ColumnVector column, int row, JsonGenerator out) throws IOException {
        if (column.isNull(row)) {
            out.writeNull();
            return;
        }
        switch (column.type) {
            case BOOLEAN -> out.writeBoolean(column.longs[row] != 0);
            case DOUBLE -> out.writeNumber(column.doubles[row]);
            case VARCHAR -> out.writeString(column.texts[row]);
            case BIGINT, INT, TIMESTAMP -> out.writeNumber(column.longs[row]);
        }
    }

    /** Writes the next row of {@link ResultValues} as one object. */
    public static void writeResultRow(SerializableString[] names, ByteReader values, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        for (SerializableString name : names) {
            out.writeFieldName(name);
            writeResultValue(values, out);
        }
        out.writeEndObject();
    }

    /** Writes the next of some {@link ResultValues}. */
    public static void writeResultValue(ByteReader values, JsonGenerator out) throws IOException {
        writeResultValue(values.getByte(), values, out);
    }

    /** As that, for a value whose tag has been read. */
    public static void writeResultValue(int tag, ByteReader values, JsonGenerator out) throws IOException {
        switch (tag) {
            case ResultValues.NULL -> out.writeNull();
            case ResultValues.FALSE, ResultValues.TRUE -> out.writeBoolean(tag == ResultValues.TRUE);
            case ResultValues.INTEGER -> out.writeNumber(values.getSigned());
            case ResultValues.DOUBLE -> out.writeNumber(values.getDouble());
            case ResultValues.TEXT -> {
                Bytes text = values.getBytes();
                out.writeUTF8String(text.array(), text.offset(), text.length());
            }
            default -> throw new MalformedBytesException("unknown value tag " + tag);
        }
    }
}
