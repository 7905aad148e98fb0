package dev.millrace.cli;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.transport.Json;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads streams back, for tests. */
final class Logs {
    private Logs() {}

    /** One column of every record, in order. */
    static List<Object> column(MillraceClient client, String stream, String column) {
        List<Object> values = new ArrayList<>();
        client.readLog(stream, 0, line -> values.add(parse(line).get(column)));
        return values;
    }

    static Map<String, Object> parse(String json) {
        return Json.parseObject(Bytes.of(json.getBytes(StandardCharsets.UTF_8)));
    }

    static long sizeOf(MillraceClient client, String stream) {
        return client.producer(stream)
                .send(new EncodedRows(Bytes.EMPTY, 0))
                .join()
                .firstOffset();
    }
}
