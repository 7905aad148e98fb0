package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Transport;
import dev.millrace.records.SecondFeeds;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(FakeNode.PATIENCE_S)
class SecondFeedTest {
    /** No clock is ahead of it, so a subscription that has got so far is live. */
    private static final long NOW = 4_000_000_000_000L;

    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    private final SubscriptionListener recorder = new SubscriptionListener() {
        @Override
        public void onWindow(Window window) {
            events.add(window.query() + " " + (window.end() - NOW) + " " + window.rows());
        }

        @Override
        public void onLoss(String query, long from, long to) {
            events.add(query + " lost " + (to - NOW));
        }

        @Override
        public void onRepeatedWindow(String query, long end) {
            events.add(query + " repeated " + (end - NOW));
        }

        @Override
        public void onQueryEnded(String query, long endsAt) {
            events.add(query + " ended");
        }
    };

    /** Its feeds are never started, so the tests give the readers their lines. */
    private final Transport transport =
            new Transport(List.of(URI.create("http://127.0.0.1:1")), 1, 1, Credentials.NONE);

    private Positions positions;
    private ResultReader first;
    private SecondReader second;

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void aWindowComesFromTheSecondNodeWhileTheFirstHasNone() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            Subscription subscription = cluster.client.subscribe(List.of(Cursor.fromStart("a")), recorder);
            long time = 0;
            // On a slow machine the first feed may move before the second has begun.
            Received request = cluster.next();
            for (; !request.path().endsWith("?second=true"); request = cluster.next()) {
                request.exchange().getResponseHeaders().add(SecondFeeds.WELCOME_HEADER, SecondFeeds.WELCOME);
                request.write(progress(++time) + progress(++time));
            }
            assertThat(request.json()).contains("'after':" + (NOW + time));
            request.write(window("a", 1000));
            assertThat(events.take()).isEqualTo("a 1000 [{n=1000}]");
            subscription.close();
        }
    }

    @Test
    void inAnyInterleavingEachLineIsGivenOnceAndInOrder() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            begin();
            Random random = new Random(seed);
            List<String> expected = LongStream.rangeClosed(1, 30)
                    .mapToObj(end -> end % 7 == 0 ? "a lost " + end : "a " + end + " [{n=" + end + "}]")
                    .toList();
            long firstAt = 0;
            long secondAt = 0;
            while (firstAt < 30) {
                int step = random.nextInt(20);
                if (step == 0) {
                    firstAt = afterIn(first.nextRequest());
                    first.onLines(bytes(progress(firstAt)));
                } else if (step == 1) {
                    Request again = second.nextRequest();
                    secondAt = again == null ? 30 : afterIn(again);
                } else if (step == 2) {
                    first.onLines(bytes(progress(firstAt)));
                } else if (step < 11) {
                    first.onLines(bytes(lineAt(++firstAt)));
                } else if (secondAt < 30) {
                    assertThat(second.onLines(bytes(lineAt(++secondAt) + progress(secondAt))))
                            .isTrue();
                }
                assertThat(positions.cursor(0).after()).hasValue(NOW + events.size());
            }
            assertThat(taken()).as("seed %d", seed).isEqualTo(expected);
        }
    }

    @Test
    void noWindowOvertakesItsNamesEndOrNewLife() throws IOException {
        for (String line : List.of(
                "{'query':'a','ends_at':5}\n",
                "{'query':'a','error':{'code':'limit_exceeded','message':'m'}}\n",
                "{'progress':1,'lives':{'a':5}}\n",
                "{'progress':1,'going_on':['a']}\n")) {
            begin();
            assertThat(second.onLines(bytes(window("a", 5) + line + window("a", 10))))
                    .isFalse();
            assertThat(taken()).containsExactly("a 5 [{n=5}]");
        }
    }

    @Test
    void aStallIsToldOnceAndBeforeTheWindowThatPassesIt() throws IOException {
        begin();
        String lines = "{'stream':'s','short':{'cause':'delayed','from':1,'to':" + (NOW + 3) + "}}\n" + window("a", 5);
        second.onLines(bytes(lines));
        first.onLines(bytes(lines));
        assertThat(taken()).containsExactly("a lost 3", "a 5 [{n=5}]");
    }

    @Test
    void theFirstNodesOwnRepeatIsStillReported() throws IOException {
        begin();
        second.onLines(bytes(window("a", 5)));
        first.onLines(bytes(window("a", 5) + window("a", 5)));
        assertThat(taken()).containsExactly("a 5 [{n=5}]", "a repeated 5");
    }

    @Test
    void storedResultsAreNotAskedForTwice() throws IOException {
        open();
        first.onLines(bytes("{'progress':1000}\n{'progress':2000}\n"));
        assertThat(second.nextRequest()).isNull();
    }

    private void open() {
        positions = new Positions(List.of(Cursor.fromStart("a")), Set.of());
        first = new ResultReader(transport.feedRoute(), positions, recorder);
        second = new SecondReader(positions, first);
        first.nextRequest();
    }

    private void begin() throws IOException {
        open();
        first.onLines(bytes(progress(-1) + progress(0)));
        assertThat(afterIn(Objects.requireNonNull(second.nextRequest()))).isZero();
    }

    private List<String> taken() {
        List<String> all = new ArrayList<>();
        events.drainTo(all);
        return all;
    }

    private static long afterIn(Request request) {
        String body = new String(request.body().toArray(), StandardCharsets.UTF_8);
        return Long.parseLong(body.replaceAll(".*\"after\":(\\d+).*", "$1")) - NOW;
    }

    private static String lineAt(long end) {
        return end % 7 == 0 ? "{'query':'a','lost':{'from':0,'to':" + (NOW + end) + "}}\n" : window("a", end);
    }

    private static String window(String query, long end) {
        return "{'query':'%s','window_start':0,'window_end':%d,'rows':[{'n':%d}]}\n".formatted(query, NOW + end, end);
    }

    private static String progress(long time) {
        return "{'progress':" + (NOW + time) + "}\n";
    }

    private static Bytes bytes(String json) {
        return Bytes.of(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
