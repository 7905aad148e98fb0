package dev.millrace.client;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.Request;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;

/** Asks a node for what follows some cursors. */
final class SubscribeRequest {
    private SubscribeRequest() {}

    static Request of(String path, List<Cursor> cursors, Positions positions) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.FACTORY.createGenerator(body)) {
            json.writeStartObject();
            json.writeArrayFieldStart("queries");
            for (Cursor cursor : cursors) {
                json.writeStartObject();
                json.writeStringField("name", cursor.query());
                if (cursor.raised()) {
                    json.writeBooleanField("raised", true);
                }
                writeIfPresent("after", cursor.after(), json);
                writeIfPresent("notices_after", cursor.noticesAfter(), json);
                writeIfPresent("life", cursor.life(), json);
                writeIfPresent("witness", cursor.witness(), json);
                if (positions.isForgotten(positions.indexOf(cursor.query()))) {
                    json.writeBooleanField("ended", true);
                }
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Request.post(path, "application/json", Bytes.of(body.toByteArray()));
    }

    private static void writeIfPresent(String field, OptionalLong time, JsonGenerator json) throws IOException {
        if (time.isPresent()) {
            json.writeNumberField(field, time.getAsLong());
        }
    }
}
