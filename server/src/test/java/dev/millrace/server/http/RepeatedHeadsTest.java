package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head that repeats an earlier one is not decoded, and must mean just what it would have. */
class RepeatedHeadsTest extends HttpFixture {
    private static final String HEAD = """
            POST /v1/streams/s/records HTTP/1.1\r
            Host: localhost\r
            Content-Length: 12\r
            Content-Type: text/csv\r
            Producer-Id: p-1\r
            Producer-Seq: 71\r
            Producer-After: 70\r
            X: y\r
            \r
            """;

    @Test
    void whateverMatchesIsDecodedAlike() {
        HeadPattern pattern = HeadPattern.of(bytes(HEAD), HEAD.length());
        AtomicInteger matches = new AtomicInteger();
        Fuzzer.refusing(MillraceException.class)
                .run(
                        100_000,
                        random -> new Fuzzer.Case(bytes(HEAD), input -> {
                            HeadPattern.Match match = pattern.match(input, input.length);
                            if (match == null) {
                                throw Requests.bad("left to the decoder");
                            }
                            matches.incrementAndGet();
                            assertDecodesAs(match, input);
                        }));
        assertThat(matches).hasValueGreaterThan(100);
    }

    private static void assertDecodesAs(HeadPattern.Match match, byte[] input) {
        HttpRequest head = decode(Arrays.copyOf(input, match.headBytes()));
        assertThat(head.decoderResult().isSuccess()).isTrue();
        assertThat(HttpUtil.getContentLength(head)).isEqualTo(match.bodyBytes());
        try {
            assertThat(IngestHead.of(head.headers(), new QueryStringDecoder(head.uri()))
                            .number())
                    .isEqualTo(match.number());
        } catch (MillraceException refusal) {
            throw new AssertionError(refusal);
        }
        assertThat(fixedPartOf(head)).isEqualTo(fixedPartOf(decode(bytes(HEAD))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Producer-After:69",
                "Producer-Seq: 71",
                "Producer-Id: a b",
                "Content-Encoding: gzip",
                "Expect: 100-continue",
                "Transfer-Encoding: chunked",
                " 1",
                "\t1",
                "X: y\nZ: y"
            })
    void aHeadWithAnUnusualLineIsNoPattern(String line) {
        byte[] head = bytes(HEAD.replace("X: y", line));
        HeadPattern pattern = HeadPattern.of(head, head.length);
        assertThat(pattern != null && pattern.agreesWith(decode(head).headers()))
                .isFalse();
    }

    @Test
    void aSteadyProducerIsServedThroughItsMoveToAnotherThread() throws Exception {
        Random random = new Random(1);
        for (int sequence = 1; sequence < 300; sequence++) {
            byte[] body = new byte[random.nextInt(1 << random.nextInt(19))];
            random.nextBytes(body);
            String id = "p" + random.nextInt(2);
            boolean isCsv = random.nextInt(20) > 0;
            boolean follows = random.nextBoolean();
            String numbers = "Producer-Seq: " + sequence + (follows ? "\r\nProducer-After: " + (sequence - 1) : "");
            client.request(
                    INGEST, body, isCsv ? CSV : "Content-Type: application/x-ndjson", "Producer-Id: " + id, numbers);

            FakeNode.Ingest ingest = node.ingests.take();
            assertThat(ingest.body().toArray()).isEqualTo(body);
            assertThat(ingest.format()).isEqualTo(isCsv ? RecordFormat.CSV : RecordFormat.NDJSON);
            assertThat(ingest.number())
                    .isEqualTo(new ProducerNumber(
                            id, sequence, follows ? new Condition.After(sequence - 1, null, null) : null));
            Ack ack =
                    new Ack(body.length, random.nextLong(), sequence, follows, random.nextBoolean() ? null : sequence);
            ingest.ack().complete(ack);
            assertThat(client.read().body() + "\n").isEqualTo(new String(Json.toBytes(ack), StandardCharsets.UTF_8));
        }
    }

    @Test
    void aRepeatIsRefusedAsAFirstRequestWouldBe() throws Exception {
        serveOne(client, "Producer-Id: p", "Producer-Seq: 1");
        assertError(client.request(INGEST, "k", CSV, "Producer-Id: p"), 400, "together");
        assertError(
                client.request(INGEST, "k", CSV, "Producer-Id: p", "Producer-Seq: 2", "Producer-After: 2"),
                400,
                "less than");
        assertError(client.sendHead(INGEST, CSV, "Content-Length: 99999999999"), 413, "limit");
    }

    @Test
    void aClientThatClosesItsSideDuringTheMoveGetsItsReply() throws Exception {
        for (int round = 0; round < 50; round++) {
            RawClient producer = connect();
            serveOne(producer);
            serveOne(producer);
            producer.request(INGEST, "k", CSV).finishSending();
            node.ingests.take().ack().complete(ACK);
            assertThat(producer.read().status()).isEqualTo(200);
            assertThat(producer.wasClosedByServer()).isTrue();
        }
    }

    @Test
    void aClientIsToldOfPipeliningIfItAsksAndMayPreferToWait() throws Exception {
        assertThat(serveOne(client, "Connection: pipelining", "Prefer: respond-async, wait=10")
                        .headers())
                .containsEntry("connection", "pipelining");
        assertThat(node.client.prefersToWait()).isTrue();
        assertThat(serveOne(client, "Prefer: wait=0").headers()).doesNotContainKey("connection");
        assertThat(node.client.prefersToWait()).isFalse();
    }

    private RawClient.Response serveOne(RawClient producer, String... headers) throws Exception {
        producer.request(INGEST, "k", (CSV + "\r\n" + String.join("\r\n", headers)).strip());
        node.ingests.take().ack().complete(ACK);
        return producer.read();
    }

    private static String fixedPartOf(HttpRequest head) {
        List.of("Content-Length", "Producer-Id", "Producer-Seq", "Producer-After")
                .forEach(head.headers()::remove);
        return head.toString();
    }

    private static HttpRequest decode(byte[] head) {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
        channel.writeInbound(Unpooled.wrappedBuffer(head));
        return channel.readInbound();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
