package dev.millrace.kafka;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.client.Window;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** A window as messages of JSON, one for each row, since a whole window may be far larger than Kafka allows. */
record WindowMessages(String query, long end, List<byte[]> values, long bytes, boolean isLoss) {
    /** Roughly what a message holds besides its text. */
    private static final int OVERHEAD_BYTES = 64;

    static WindowMessages of(Window window) {
        List<byte[]> values = new ArrayList<>(window.rowCount());
        long bytes = 0;
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonValues.newGenerator(text)) {
            for (int row = 0; row < window.rowCount(); row++) {
                write(window, row, json);
                json.flush();
                values.add(text.toByteArray());
                bytes += text.size() + OVERHEAD_BYTES;
                text.reset();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new WindowMessages(window.query(), window.end(), values, bytes, false);
    }

    /** The line that a subscription gives. */
    static WindowMessages ofLoss(String query, long from, long to) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonValues.newGenerator(text)) {
            WindowJson.writeLoss(query, from, to, json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new WindowMessages(query, to, List.of(text.toByteArray()), text.size() + OVERHEAD_BYTES, true);
    }

    WindowMessages withoutFirst(int count) {
        List<byte[]> rest = List.copyOf(values.subList(count, values.size()));
        long restBytes =
                rest.stream().mapToLong(value -> value.length + OVERHEAD_BYTES).sum();
        return new WindowMessages(query, end, rest, restBytes, isLoss);
    }

    private static void write(Window window, int row, JsonGenerator json) throws IOException {
        WindowJson.startWindow(window.query(), window.start(), window.end(), window.partial(), window.gap(), json);
        json.writeObjectFieldStart("row");
        List<String> columns = window.columns();
        for (int column = 0; column < columns.size(); column++) {
            json.writeObjectField(columns.get(column), window.get(row, column));
        }
        json.writeEndObject();
        json.writeEndObject();
    }
}
