package dev.millrace.cli;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.client.transport.Json;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Notice;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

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

    /** All that have been told by now. The stream must have one BIGINT, and a query {@code last_<stream>} of its negative ones. */
    static List<Notice> lossesOf(MillraceClient client, String stream) {
        client.producer(stream).append(-1L).join();
        List<Notice> notices = new CopyOnWriteArrayList<>();
        CompletableFuture<Window> last = new CompletableFuture<>();
        Subscription subscription =
                client.subscribe(List.of(Cursor.fromStart("last_" + stream)), new SubscriptionListener() {
                    @Override
                    public void onWindow(Window window) {
                        last.complete(window);
                    }

                    @Override
                    public void onShort(String name, Notice notice) {
                        notices.add(notice);
                    }
                });
        last.join();
        subscription.close();
        return notices.stream()
                .filter(notice -> notice.cause() == Notice.Cause.LOST)
                .toList();
    }
}
