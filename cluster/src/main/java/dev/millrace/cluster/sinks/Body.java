package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The JSON array of one post, as it is being written. */
abstract sealed class Body permits LinesBody, AlertsBody {
    interface Writing {
        void to(JsonGenerator out) throws IOException;
    }

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator array = generatorOn(bytes);

    Body() {
        write(JsonGenerator::writeStartArray);
    }

    static Body of(SinkTarget.Format format, long time, AlertTerms terms) {
        return switch (format) {
            case JSON -> new LinesBody();
            case ALERTMANAGER -> new AlertsBody(time, terms);
        };
    }

    abstract void beginWindow(ResultLine.Window head);

    abstract void addRow(Bytes values);

    /** @param hasMore whether further rows of it go in the next post */
    abstract void endWindow(boolean hasMore);

    /** The element that tells of a loss, a notice, a stop or a DROP, if the format has one. */
    abstract Optional<String> asideOf(ResultLine line, Name query);

    abstract String asideOf(Notice notice, Name query);

    final void addAside(String json) {
        write(out -> out.writeRawValue(json));
    }

    final int length() {
        return bytes.size() + array.getOutputBuffered();
    }

    /** Only between elements. */
    final boolean isEmpty() {
        return array.getOutputContext().getEntryCount() == 0;
    }

    final Bytes finish() {
        write(out -> {
            out.writeEndArray();
            out.close();
        });
        return Bytes.of(bytes.toByteArray());
    }

    final void write(Writing writing) {
        run(writing, array);
    }

    static String textOf(Writing element) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        JsonGenerator out = generatorOn(text);
        run(element, out);
        run(JsonGenerator::close, out);
        return text.toString(StandardCharsets.UTF_8);
    }

    private static void run(Writing writing, JsonGenerator out) {
        try {
            writing.to(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static JsonGenerator generatorOn(ByteArrayOutputStream bytes) {
        try {
            return JsonValues.newGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
