package dev.millrace.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class ExportListenerTest {
    /** The name's first query stopped. Its second is replaced by one that a backfill starts before both. */
    @Test
    void aBackfilledReplacementsStopIsWrittenThoughItStartsBeforeAnEarlierStop() throws IOException {
        String lines = """
                {"progress":900,"lives":{"q":100}}
                {"query":"q","error":{"code":"limit_exceeded"},"life":100}
                """;
        Place place = Place.parse("800 - 700").with(Told.NOTHING.plusStopOf(500));

        assertThat(writtenFor(place, lines))
                .as("the stop")
                .anyMatch(messages -> messages.place().told().stoppedLife() == 100);
    }

    @Test
    void theLifeThatEndsIsStoredThoughItGaveNoRow() throws IOException {
        String lines = """
                {"progress":900,"lives":{"q":850}}
                {"query":"q","ends_at":950}
                """;

        assertThat(writtenFor(Place.parse("800 - 700"), lines))
                .map(messages -> messages.place().text())
                .containsExactly("900 - 850");
    }

    private static List<WindowMessages> writtenFor(Place place, String lines) throws IOException {
        List<WindowMessages> written = new CopyOnWriteArrayList<>();
        CompletableFuture<Subscription> subscription = new CompletableFuture<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(lines.getBytes(UTF_8));
            exchange.close();
        });
        node.start();
        try (MillraceClient client = MillraceClient.connect(
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())))) {
            subscription.complete(client.subscribe(
                    List.of(place.cursorOf("q")),
                    new ExportListener(Map.of("q", place), subscription::join, written::add, line -> {})));
            subscription.join().done().exceptionally(stop -> null).join();
        } finally {
            node.stop(0);
        }
        return written;
    }
}
