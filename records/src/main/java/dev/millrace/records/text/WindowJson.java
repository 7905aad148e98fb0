package dev.millrace.records.text;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.records.Notice;
import java.io.IOException;
import java.util.List;

/** How results begin in JSON, wherever they leave. Each {@code start} method begins an object, which the caller gives its rows and ends. */
public final class WindowJson {
    private static final SerializableString QUERY = new SerializedString("query");
    private static final SerializableString WINDOW_START = new SerializedString("window_start");
    private static final SerializableString WINDOW_END = new SerializedString("window_end");

    private WindowJson() {}

    public static void startWindow(String query, long start, long end, boolean partial, boolean gap, JsonGenerator out)
            throws IOException {
        startObject(query, out);
        out.writeFieldName(WINDOW_START);
        out.writeNumber(start);
        out.writeFieldName(WINDOW_END);
        out.writeNumber(end);
        if (partial) {
            out.writeBooleanField("partial", true);
        }
        if (gap) {
            out.writeBooleanField("gap", true);
        }
    }

    /** The whole object that tells of results which lost records could have given. */
    public static void writeLoss(String query, long from, long to, JsonGenerator out) throws IOException {
        startObject(query, out);
        out.writeObjectFieldStart("lost");
        out.writeNumberField("from", from);
        out.writeNumberField("to", to);
        out.writeEndObject();
        out.writeEndObject();
    }

    /** The whole object of a notice that concerns one query. */
    public static void writeNotice(String query, Notice notice, JsonGenerator out) throws IOException {
        startObject(query, out);
        writeShort(notice, out);
        if (notice.at() != 0) {
            out.writeNumberField("at", notice.at());
        }
        out.writeEndObject();
    }

    /** The whole object of a notice about a stream. With no queries, it concerns all of the subscription's. */
    public static void writeStreamNotice(String stream, Notice notice, List<String> queries, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("stream", stream);
        writeShort(notice, out);
        if (!queries.isEmpty()) {
            out.writeFieldName("queries");
            out.writeArray(queries.toArray(String[]::new), 0, queries.size());
        }
        out.writeEndObject();
    }

    /** For what an alarm has raised. */
    public static void startRaised(String query, long asOf, boolean gap, int heldBack, JsonGenerator out)
            throws IOException {
        startObject(query, out);
        out.writeNumberField("as_of", asOf);
        if (gap) {
            out.writeBooleanField("gap", true);
        }
        if (heldBack > 0) {
            out.writeNumberField("held_back", heldBack);
        }
    }

    private static void writeShort(Notice notice, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart("short");
        out.writeStringField("cause", notice.cause().word());
        out.writeNumberField("from", notice.from());
        out.writeNumberField("to", notice.to());
        if (notice.cause() == Notice.Cause.LATE) {
            out.writeNumberField("count", notice.count());
        }
        if (notice.onward()) {
            out.writeBooleanField("onward", true);
        }
        out.writeEndObject();
    }

    private static void startObject(String query, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeFieldName(QUERY);
        out.writeString(query);
    }
}
