package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndpointsTest extends HttpFixture {
    @Test
    void ingestPassesEverythingOnAndGivesTheAck() throws Exception {
        client.request(
                "POST /v1/streams/a%2Fb+%C3%A9/records",
                "k\n1\n", CSV + "; charset=utf-8", "Producer-Id: p", "Producer-Seq: 7");
        FakeNode.Ingest ingest = node.ingests.take();
        assertThat(ingest.stream()).isEqualTo("a/b+é");
        assertThat(node.client.address()).isEqualTo("127.0.0.1");
        assertThat(ingest.format()).isEqualTo(RecordFormat.CSV);
        assertThat(ingest.number()).isEqualTo(new ProducerNumber("p", 7));
        assertThat(ingest.body().toArray()).asString().isEqualTo("k\n1\n");
        ingest.ack().complete(ACK);
        RawClient.Response response = client.read();
        assertThat(response.body())
                .isEqualTo(json("{'accepted':2,'accepted_at':99,'first_offset':40,'duplicate':false}"));
        assertThat(response.headers()).containsEntry("backlog-ms", "12");
    }

    @Test
    void statedProgressGoesWithRowsAMoveOrNothing() throws Exception {
        client.request(INGEST, "k\n1\n", CSV, "Producer-Id: p", "Producer-Seq: 7", "Sent-Through: 5");
        assertIngests(RecordFormat.CSV, 7, new Condition.Stated(SentThrough.of(5), null, true));
        client.request(INGEST + "?source=a&to=b", "", CSV, "Producer-Id: p", "Producer-Seq: 8", "Sent-Through: 6");
        assertIngests(
                RecordFormat.BINARY,
                8,
                new Condition.Stated(SentThrough.of(6), new Condition.Move("a", "", "b"), true));
        client.request(INGEST, "", "Producer-Id: p", "Sent-Through: end");
        assertIngests(RecordFormat.BINARY, 0, new Condition.Stated(SentThrough.END, null, false));
    }

    @Test
    void eachRequestsAgeReachesTheNodeThoughItsHeadRepeats() throws Exception {
        for (int sequence = 0; sequence < 3; sequence++) {
            client.request(INGEST, "k\n1\n", CSV, "Producer-Id: p", "Producer-Seq: " + sequence, "Request-Age: 900");
            node.ingests.take().ack().complete(ACK);
            assertThat(client.read().status()).isEqualTo(200);
        }
        assertThat(node.ages).containsExactly(900L, 900L, 900L);
        for (String name : List.of("Request-Age", "Witness")) {
            assertError(client.request(INGEST, "", CSV, name + ": -1"), 400, name);
        }
    }

    @Test
    void eachStripedRequestIsToldOfThoughItsHeadRepeats() throws Exception {
        for (int sequence = 5; sequence < 9; sequence++) {
            client.request(
                    INGEST, "k\n1\n", CSV, "Producer-Id: p", "Producer-Seq: " + sequence, "Producer-Striped: true");
            assertIngests(RecordFormat.CSV, sequence, null);
        }
        assertThat(node.stripes).containsExactly(5L, 6L, 7L, 8L);
    }

    @Test
    void theReplyToAWitnessNamesTheCluster() throws Exception {
        client.request(INGEST, "k\n1\n", CSV, "Witness: 5", "Cluster-Id: c2");
        node.ingests.take().ack().complete(ACK);
        assertThat(client.read().headers()).containsEntry("cluster-id", "c2");
    }

    @Test
    void aRequestMayNameTheNumberThatItFollows() throws Exception {
        client.request(INGEST, "k\n1\n", CSV, "Producer-Id: p", "Producer-Seq: 7", "Producer-After: 5");
        assertIngests(RecordFormat.CSV, 7, new Condition.After(5, null, null));
        String move = INGEST + "?source=a&to=b";
        client.request(move, "", "Producer-Id: p", "Producer-Seq: 8", "Producer-After: 7", "Sent-Through: 6");
        assertIngests(
                RecordFormat.BINARY, 8, new Condition.After(7, new Condition.Move("a", "", "b"), SentThrough.of(6)));
    }

    @Test
    void aBadNumberToFollowIsRefused() throws IOException {
        String name = "Producer-After";
        for (String bad : List.of("", "last", "-1", "7", "8")) {
            assertError(
                    client.request(INGEST, "", CSV, "Producer-Id: p", "Producer-Seq: 7", name + ": " + bad), 400, name);
        }
        String after = name + ": 0";
        assertError(client.request(INGEST, "", CSV, after), 400, name);
        assertError(client.request(INGEST, "", "Producer-Id: p", "Sent-Through: 5", after), 400, name);
        assertError(client.request(INGEST, "", CSV, "Producer-Id: p", "Producer-Seq: 7", after, after), 400, name);
        assertError(
                client.request("POST /v1/sql", "SHOW STREAMS", "Producer-Id: p", "Producer-Seq: 7", after), 400, name);
        assertThat(node.ingests).isEmpty();
    }

    private void assertIngests(RecordFormat format, long sequence, Condition condition) throws Exception {
        FakeNode.Ingest ingest = node.ingests.take();
        assertThat(ingest.format()).isEqualTo(format);
        assertThat(ingest.number()).isEqualTo(new ProducerNumber("p", sequence, condition));
        ingest.ack().complete(ACK);
        assertThat(client.read().status()).isEqualTo(200);
    }

    @Test
    void aBadStatementOfProgressIsRefused() throws IOException {
        for (String bad : List.of("", "soon", "-1", "1.5", "1799114700", "1799114700000000")) {
            assertError(client.request(INGEST, "", "Producer-Id: p", "Sent-Through: " + bad), 400, "Sent-Through");
        }
        assertError(client.request(INGEST, "", "Sent-Through: 5"), 400, "Producer-Id");
        assertError(client.request(INGEST, "", "Producer-Id: p", "Sent-Through: 5", "Sent-Through: 6"), 400, "once");
        assertError(client.request(INGEST, "x", CSV, "Producer-Id: p", "Sent-Through: 5"), 400, "Producer-Seq");
        assertError(
                client.request(INGEST, "x", "Producer-Id: p", "Producer-Seq: 1", "Sent-Through: 5"),
                400,
                "Content-Type");
        assertError(
                client.request(INGEST + "?source=a&to=b", "", "Producer-Id: p", "Sent-Through: 5"),
                400,
                "Producer-Seq");
        assertThat(node.ingests).isEmpty();
    }

    @Test
    void aReplyNamesTheNodeForTheProducersNextRequest() throws Exception {
        client.request(INGEST, "", CSV, "Producer-Id: p", "Producer-Seq: 7", "Follows-Next-Node: true");
        node.ingests.take().ack().complete(ACK);
        assertThat(client.read().headers()).containsEntry("next-node", "n7:7400");
    }

    @Test
    void aRefusalSaysWhenToRetry() throws Exception {
        client.request(INGEST, "", CSV);
        node.ingests.take().ack().completeExceptionally(new MillraceException(ErrorCode.OVERLOADED, "busy", 1200));
        RawClient.Response response = client.read();
        assertThat(response.status()).isEqualTo(429);
        assertThat(response.headers()).containsEntry("retry-after", "2").containsEntry("backlog-ms", "12");
        assertThat(response.body())
                .isEqualTo(json(
                        "{'error':{'code':'overloaded','message':'busy','retryable':true,'retry_after_ms':1200}}"));
    }

    @Test
    void badHeadsAreRefusedOnAConnectionThatStaysUsable() throws IOException {
        assertError(client.request(INGEST, "x"), 400, "Content-Type");
        assertError(client.request(INGEST, "x", CSV, "Producer-Id: p"), 400, "together");
        assertError(client.request(INGEST, "x", CSV, "Producer-Id: p", "Producer-Seq: -1"), 400, "Producer-Seq");
        assertError(
                client.request(INGEST, "x", CSV, "Producer-Id: " + "p".repeat(257), "Producer-Seq: 1"),
                413,
                "Producer-Id");
        assertError(client.request(INGEST, "x", CSV, "Content-Encoding: br"), 400, "Content-Encoding");
        assertError(client.sendHead("GET /v1/streams/%zz"), 400, "escape");
        assertError(client.sendHead("GET /v1/streams/s/records?form=1"), 400, "form");
        assertError(client.sendHead("GET /v1/streams/s/records?from=x"), 400, "from");
        assertError(client.sendHead("GET /v1/streams/other"), 404, "unknown_stream");
        assertError(client.sendHead("GET /v1/sql"), 404, "GET /v1/sql");
        assertError(client.sendHead("GET /v1"), 404, "unknown_path");
        assertError(client.sendHead("GET /console/none.js"), 404, "none.js");
        assertError(client.sendHead("GET /console/..%2Fsimplelogger.properties"), 404, "unknown_path");
        assertThat(node.ingests).isEmpty();
    }

    @Test
    void sqlTakesOnlyValidUtf8() throws IOException {
        assertError(client.request("POST /v1/sql", new byte[] {'a', '\n', (byte) 0xC3}), 400, "line 2");
        assertThat(client.request("POST /v1/sql", "é").read().body())
                .isEqualTo(json("{'results':[{'name':'s'},{'name':'q','starts_at':5},{'name':'p','ends_at':9}]}"));
        assertThat(node.calls).containsExactly("é");
    }

    @Test
    void describesStreamsAndTheCluster() throws IOException {
        assertThat(client.sendHead("GET /v1/streams/s").read().body())
                .isEqualTo(
                        json(
                                "{'name':'S','columns':[{'name':'k','type':'BIGINT'},{'name':'Note','type':'VARCHAR'}],'unknown_fields':'reject','retention_ms':1000,'priority':'normal','created_at':0}"));
        assertThat(client.sendHead("GET /v1/streams/s/holds").read().body())
                .isEqualTo(json("{'holds':[{'from':1500,'until':4000}]}"));
        assertThat(client.sendHead("GET /v1/status").read().body())
                .contains(
                        json("'ready':true"),
                        json("'shards':[{'shard':'x','replicas':['a:1'],'lag_ms':3}]"),
                        json("'heavy_queries':[],'arithmetic_faults':[]"));
        assertThat(client.sendHead("GET /v1/ready").read().status()).isEqualTo(200);
        node.ready = false;
        assertError(client.sendHead("GET /v1/ready"), 503, "catching up");
    }

    @Test
    void changesANodesStanding() throws IOException {
        for (String path : List.of("a:1/drain", "a%3A1/lost", "a:1/activate")) {
            assertThat(client.sendHead("POST /v1/nodes/" + path).read().status())
                    .isEqualTo(200);
        }
        assertThat(node.calls).containsExactly("a:1 DRAINING", "a:1 LOST", "a:1 ACTIVE");
    }

    @Test
    void foundsACluster() throws IOException {
        assertThat(client.sendHead("POST /v1/init").read().status()).isEqualTo(200);
        assertThat(node.calls).containsExactly("init");
    }

    @Test
    void acceptsALoss() throws IOException {
        assertThat(client.sendHead("POST /v1/accept-loss").read().status()).isEqualTo(200);
        assertThat(node.calls).containsExactly("accept loss");
    }

    @Test
    void refusesForeignHostsAndOrigins() throws IOException {
        for (String host : List.of("localhost:9", "127.0.0.1", "[::1]:80")) {
            assertThat(client.sendHead("GET /v1/ready", "Host: " + host, "Origin: http://" + host)
                            .read()
                            .status())
                    .isEqualTo(200);
        }
        for (String host : List.of("site.invalid", "127.0.0.1.site.invalid:80", "localhost.invalid")) {
            assertError(client.request("POST /v1/sql", "x", "Host: " + host), 403, "Host");
        }
        for (String origin : List.of("http://site.invalid", "null", "http://localhost:3000")) {
            assertError(client.request("POST /v1/sql", "x", "Host: localhost:9", "Origin: " + origin), 403, "Origin");
        }
        assertThat(node.calls).isEmpty();
    }
}
