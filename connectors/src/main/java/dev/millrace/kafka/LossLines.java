package dev.millrace.kafka;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.client.transport.Json;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Notice;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;

/** The messages of the topic of losses. They are the lines that a subscription gives, except that each names its query. */
final class LossLines {
    private interface Writing {
        void to(JsonGenerator json) throws IOException;
    }

    private LossLines() {}

    static byte[] lost(String query, long from, long to) {
        return text(json -> WindowJson.writeLoss(query, from, to, json));
    }

    static byte[] notice(String query, Notice notice) {
        return text(json -> WindowJson.writeNotice(query, notice, json));
    }

    static byte[] stop(String query, long life, MillraceException error) {
        return text(json -> {
            json.writeStartObject();
            json.writeStringField("query", query);
            json.writeStringField("stopped", error.getMessage());
            json.writeNumberField("life", life);
            json.writeEndObject();
        });
    }

    /** A query's place once this notice or stop counts as written. It is empty for any other message. */
    static Optional<Place> placeAfter(byte[] message, Place before) {
        Map<String, Object> line;
        try {
            line = Json.parseObject(Bytes.of(message));
        } catch (MillraceException notJson) {
            return Optional.empty();
        }
        if (line.get("at") instanceof Long at) {
            return Optional.of(before.afterLateNotice(at));
        }
        if (line.get("life") instanceof Long life) {
            return Optional.of(before.with(before.told().plusStopOf(life)));
        }
        if (line.get("short") instanceof Map<?, ?> stretch) {
            Notice.Cause cause = Notice.Cause.ofWord(Json.field(stretch, "cause", String.class));
            Notice notice = new Notice(
                    cause, Json.field(stretch, "from", Long.class), Json.field(stretch, "to", Long.class), 0);
            return Optional.of(before.with(before.told().plus(notice)));
        }
        return Optional.empty();
    }

    private static byte[] text(Writing writing) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonValues.newGenerator(text)) {
            writing.to(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }
}
