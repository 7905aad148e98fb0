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

/**
 * A window as messages of JSON, one for each row, since a whole window may be far larger than Kafka allows.
 *
 * @param place the query's, once they are written
 * @param isLoss whether it is instead one of the {@link LossLines}
 */
record WindowMessages(String query, Place place, List<byte[]> values, long bytes, boolean isLoss) {
    /** Roughly what a message holds besides its text. */
    private static final int OVERHEAD_BYTES = 64;

    static WindowMessages of(Window window, Place place) {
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
        return new WindowMessages(window.query(), place, values, bytes, false);
    }

    static WindowMessages ofLoss(String query, byte[] line, Place place) {
        return new WindowMessages(query, place, List.of(line), line.length + OVERHEAD_BYTES, true);
    }

    /** It only moves the query on. */
    static WindowMessages none(String query, Place place) {
        return new WindowMessages(query, place, List.of(), OVERHEAD_BYTES, false);
    }

    long end() {
        return place.after();
    }

    WindowMessages withoutFirst(int count) {
        List<byte[]> rest = List.copyOf(values.subList(count, values.size()));
        long restBytes =
                rest.stream().mapToLong(value -> value.length + OVERHEAD_BYTES).sum();
        return new WindowMessages(query, place, rest, restBytes, isLoss);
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
