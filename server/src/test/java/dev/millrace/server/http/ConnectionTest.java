package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.admission.CrowdRefusal;
import dev.millrace.records.Ack;
import dev.millrace.records.Limits;
import dev.millrace.records.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ConnectionTest extends HttpFixture {
    private static final String GZIP = "Content-Encoding: gzip";

    @Test
    void pipelinedRepliesKeepTheirOrder() throws Exception {
        List<FakeNode.Ingest> ingests = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            client.request(INGEST, "k", CSV).sendHead("GET /nothing");
            ingests.add(node.ingests.take());
        }
        for (int index = 19; index >= 0; index--) {
            ingests.get(index).ack().complete(new Ack(index, 0, 0, false));
        }
        for (int index = 0; index < 20; index++) {
            assertThat(client.read().body()).startsWith("{\"accepted\":" + index + ",");
            assertError(client, 404, "nothing");
        }
    }

    @Test
    void aCrowdsRefusalIsHeldAndThenAsksOnlyForTheRestOfItsWait() throws Exception {
        client.request(INGEST, "k", CSV);
        FakeNode.Ingest refused = node.ingests.take();
        long refusedAtNanos = System.nanoTime();
        refused.ack().completeExceptionally(new CrowdRefusal("too many", 120, 200));
        assertError(client, 429, "\"retry_after_ms\":120");
        assertThat(System.nanoTime() - refusedAtNanos).isGreaterThanOrEqualTo(200_000_000);
    }

    @Test
    void aHeldRefusalHoldsUpNoRequestBehindIt() throws Exception {
        client.request(INGEST, "k", CSV);
        node.ingests.take().ack().completeExceptionally(new CrowdRefusal("too many", 120, 86_400_000));
        assertThat(connect().sendHead("GET /v1/ready").read().status()).isEqualTo(200);
        client.request(INGEST, "k", CSV);
        node.ingests.take().ack().complete(ACK);
        assertError(client, 429, "too many");
        assertThat(client.read().status()).isEqualTo(200);
    }

    @Test
    void readsOnAfterAFullPipeline() throws Exception {
        int requests = 4 * HttpLimits.PIPELINED_REQUESTS;
        client.request(INGEST, "k", CSV).send("GET /v1/ready HTTP/1.1\r\n\r\n".repeat(requests));
        node.ingests.take().ack().complete(ACK);
        client.sendHead("GET /v1/ready").finishSending();
        for (int count = 0; count < requests + 2; count++) {
            assertThat(client.read().status()).isEqualTo(200);
        }
        assertThat(client.wasClosedByServer()).isTrue();
    }

    @Test
    void asksForAnExpectedBodyOnlyIfItWillTakeIt() throws IOException {
        assertThat(client.sendHead("POST /v1/sql", "Expect: 100-continue", "Content-Length: 2")
                        .read()
                        .status())
                .isEqualTo(100);
        assertThat(client.send("ab").read().status()).isEqualTo(200);
        RawClient.Response refusal = client.sendHead(INGEST, CSV, "Expect: 100-continue", "Content-Length: 99999999999")
                .read();
        assertThat(refusal.status()).isEqualTo(413);
        assertThat(refusal.headers()).containsEntry("connection", "close");
    }

    @Test
    void takesTheLargestBodyAndRefusesOneByteMore() throws Exception {
        byte[] largest = new byte[Limits.INGEST_BODY_BYTES];
        new SplittableRandom(1).nextBytes(largest);
        assertError(client.request(INGEST, new byte[largest.length + 1], CSV), 413, "16 MiB");
        client.request(INGEST, largest, CSV);
        assertThat(node.ingests.take().body()).isEqualTo(Bytes.of(largest));
    }

    @Test
    void joinsChunksAndLimitsTheirSum() throws IOException {
        client.sendHead("POST /v1/sql", "Transfer-Encoding: chunked")
                .send("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")
                .read();
        assertThat(node.calls).containsExactly("abc");
        client.sendHead(INGEST, CSV, "Transfer-Encoding: chunked");
        client.send(("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(17));
        assertError(client, 413, "16 MiB");
        assertThat(client.send("0\r\n\r\n").sendHead("GET /v1/ready").read().status())
                .isEqualTo(200);
    }

    @Test
    void gzipIsLimitedOnceUnpackedAndMustBeWhole() throws Exception {
        byte[] packed = gzip(new byte[300_000]);
        assertError(client.request(INGEST, gzip(new byte[Limits.INGEST_BODY_BYTES + 1]), CSV, GZIP), 413, "16 MiB");
        assertError(client.request(INGEST, Arrays.copyOf(packed, packed.length - 9), CSV, GZIP), 400, "gzip");
        client.request(INGEST, packed, CSV, GZIP);
        assertThat(node.ingests.take().body()).isEqualTo(Bytes.of(new byte[300_000]));
    }

    @Test
    void largeBodiesWaitTheirTurnWhileSmallOnesPass() throws Exception {
        byte[] large = new byte[9 << 20];
        client.request(INGEST, large, CSV);
        FakeNode.Ingest first = node.ingests.take();
        RawClient second = connect();
        assertError(second.request(INGEST, large, CSV), 429, "overloaded");
        assertThat(node.refusedStreams).containsExactly("s");
        assertThat(second.request("POST /v1/sql", "x").read().status()).isEqualTo(200);
        first.ack().complete(ACK);
        client.read();
        second.request(INGEST, large, CSV);
        assertThat(node.ingests.take().body().length()).isEqualTo(large.length);
    }

    @Test
    void aBodyThatIsCutOffIsNotAppliedAndFreesItsMemory() throws Exception {
        client.sendHead(INGEST, CSV, "Content-Length: 16000000")
                .send(new byte[1 << 20])
                .finishSending();
        assertError(client, 503, "before the body was whole");
        assertThat(node.ingests).isEmpty();
        connect().request(INGEST, new byte[9 << 20], CSV);
        assertThat(node.ingests.take().body().length()).isEqualTo(9 << 20);
    }

    @Test
    void brokenHttpGetsAnErrorAndEndsTheConnection() throws IOException {
        for (String request : List.of(
                "hello there\r\n\r\n",
                "GET /v1/ready HTTP/1.1\r\nX: " + "y".repeat(HttpLimits.HEADER_BYTES) + "\r\n\r\n",
                "POST /v1/sql HTTP/1.1\r\nContent-Length: many\r\n\r\n",
                "POST /v1/sql HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz\r\n")) {
            RawClient connection = connect().send(request);
            assertError(connection, 400, "not valid HTTP");
            assertThat(connection.wasClosedByServer()).isTrue();
        }
        assertThat(node.calls).isEmpty();
    }

    @Test
    void closesWhenAskedTo() throws IOException {
        assertThat(client.sendHead("GET /v1/ready", "Connection: close").read().status())
                .isEqualTo(200);
        assertThat(client.wasClosedByServer()).isTrue();
    }

    @Test
    void givesUpOnSlowClients() throws IOException {
        serve(new HttpLimits(withBodyBytes(1 << 20), 100, 60_000, ANY_AGE_MS, 1000));
        assertError(client.sendHead("POST /v1/sql", "Content-Length: 9").send("x"), 503, "too slowly");
        assertThat(client.wasClosedByServer()).isTrue();
        serve(new HttpLimits(withBodyBytes(1 << 20), 100, 1000, ANY_AGE_MS, 1000));
        assertThat(client.send("GET /v1/rea").wasClosedByServer()).isTrue();
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        }
        return packed.toByteArray();
    }
}
