package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.Ack;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(FakeNode.PATIENCE_S)
class ProducerTest {
    private static final Bytes BODY = Bytes.of("{}\n".getBytes(StandardCharsets.UTF_8));
    private static final ProducerOptions STICKY = ProducerOptions.DEFAULTS.withSpreading(false);

    private static CompletableFuture<Ack> send(Producer producer) {
        return producer.send(BODY, RecordFormat.NDJSON);
    }

    private static void assertFails(CompletableFuture<?> future, ErrorCode code) {
        assertThatThrownBy(future::join)
                .cause()
                .isInstanceOfSatisfying(
                        MillraceException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    @Test
    void aRequestKeepsItsNumberThroughEveryKindOfRetry() throws Exception {
        try (FakeCluster cluster = new FakeCluster(3)) {
            CompletableFuture<Ack> ack = send(cluster.client.producer("my stream"));
            Received first = cluster.next();
            first.refuse(ErrorCode.UNAVAILABLE);
            Received second = cluster.next();
            second.node().close();
            cluster.next().refuse(ErrorCode.OVERLOADED);
            Received last = cluster.ack(0);

            assertThat(ack.get()).isEqualTo(new Ack(1, 5, 0, false));
            assertThat(second.node()).isNotSameAs(first.node());
            assertThat(List.of(first, second, last)).allSatisfy(request -> {
                assertThat(request.path()).isEqualTo("/v1/streams/my%20stream/records");
                assertThat(request.header("Producer-Id")).isNotBlank().isEqualTo(first.header("Producer-Id"));
                assertThat(request.sequence()).isZero();
                assertThat(request.body()).isEqualTo(BODY.toArray());
            });
        }
    }

    @Test
    void requestsThatHaveWaitedOutTheTimeoutBehindFailedOnesFailUnsent() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            cluster.nodes.get(0).close();
            Producer producer = cluster.client.producer("s", STICKY.withTimeout(Duration.ofMillis(200)));
            List<CompletableFuture<Ack>> acks =
                    Stream.generate(() -> send(producer)).limit(3200).toList();
            assertThatThrownBy(producer::close).isInstanceOf(MillraceException.class);
            assertThatThrownBy(acks.get(acks.size() - 1)::join).hasMessageContaining("was not sent");
        }
    }

    @Test
    void aSilentNodeIsBypassedByAllProducersUntilItAnswersAgain() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            cluster.nodes.forEach(node -> node.answerProbes(false));
            Producer producer = cluster.client.producer("s", STICKY);
            CompletableFuture<Ack> ack = send(producer);
            Received stuck = cluster.next();
            assertThat(cluster.ack(0).node()).isNotSameAs(stuck.node());
            ack.get();

            for (int other = 0; other < 4; other++) {
                ack = send(cluster.client.producer("s", STICKY));
                assertThat(cluster.ack(0).node()).isNotSameAs(stuck.node());
                ack.get();
            }

            stuck.ack();
            FakeNode used = null;
            for (long sequence = 1; used != stuck.node(); sequence++) {
                ack = send(producer);
                used = cluster.ack(sequence).node();
                assertThat(ack.get().firstOffset()).isEqualTo(sequence);
            }
        }
    }

    @Test
    void staysWithin63OfItsLowestUnansweredNumber() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s");
            List<CompletableFuture<Ack>> acks =
                    Stream.generate(() -> send(producer)).limit(70).toList();
            Received lowest = null;
            for (int i = 0; i < 64; i++) {
                Received request = cluster.next();
                assertThat(request.sequence()).isLessThan(64);
                if (request.sequence() == 0) {
                    lowest = request;
                } else {
                    request.ack();
                }
            }
            acks.subList(1, 64).forEach(CompletableFuture::join);
            lowest.refuse(ErrorCode.OVERLOADED);
            assertThat(cluster.ack(0).sequence()).as("the next to arrive").isZero();
            for (int i = 64; i < 70; i++) {
                cluster.next().ack();
            }
            producer.close();
            assertThat(acks).allMatch(CompletableFuture::isDone);
        }
    }

    @Test
    void producersWithTheirOwnConnectionsNeitherShareOneNorWaitForEachOther() throws Exception {
        ClientOptions options = ClientOptions.DEFAULTS.withThreads(1).withConnections(8);
        List<CompletableFuture<Ack>> unanswered;
        try (FakeCluster cluster = new FakeCluster(1);
                MillraceClient client =
                        MillraceClient.connect(List.of(cluster.nodes.get(0).url()), options)) {
            List<Producer> producers = Stream.generate(
                            () -> client.producer("s", ProducerOptions.DEFAULTS.withOwnConnections(4)))
                    .limit(40)
                    .toList();
            Set<InetSocketAddress> connections = new HashSet<>();
            Set<List<Object>> uses = new HashSet<>();
            for (int round = 0; round < 2; round++) {
                producers.forEach(producer -> {
                    var unused = send(producer);
                });
                List<Received> heldAtOnce = new ArrayList<>();
                while (heldAtOnce.size() < producers.size()) {
                    heldAtOnce.add(cluster.next());
                }
                for (Received request : heldAtOnce) {
                    connections.add(request.exchange().getRemoteAddress());
                    uses.add(List.of(request.exchange().getRemoteAddress(), request.header("Producer-Id")));
                    request.ack();
                }
                producers.forEach(Producer::flush);
            }
            assertThat(uses).hasSameSizeAs(connections);
            unanswered = producers.stream().map(producer -> send(producer)).toList();
        }
        assertThat(unanswered).allMatch(CompletableFuture::isDone);
    }

    @Test
    void moreRequestsThanConnectionsWaitTheirTurn() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1);
                MillraceClient client = MillraceClient.connect(
                        List.of(cluster.nodes.get(0).url()), ClientOptions.DEFAULTS.withConnections(8))) {
            Producer producer = client.producer("s");
            List<CompletableFuture<Ack>> acks =
                    Stream.generate(() -> send(producer)).limit(50).toList();
            Set<InetSocketAddress> connections = new HashSet<>();
            for (int i = 0; i < acks.size(); i++) {
                Received request = cluster.next();
                connections.add(request.exchange().getRemoteAddress());
                request.ack();
            }
            producer.close();
            assertThat(acks).allMatch(CompletableFuture::isDone).noneMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(connections).hasSizeLessThanOrEqualTo(8);
        }
    }

    @Test
    void idleConnectionsGiveWayToANodeThatNeedsMore() throws Exception {
        ClientOptions options = ClientOptions.DEFAULTS.withThreads(1).withConnections(32);
        try (FakeCluster cluster = new FakeCluster(4);
                MillraceClient client =
                        MillraceClient.connect(List.of(cluster.nodes.get(0).url()), options)) {
            for (FakeNode node : cluster.nodes) {
                try (Producer producer =
                        client.producer("s", ProducerOptions.DEFAULTS.withEntryNodes(List.of(node.url())))) {
                    List<CompletableFuture<Ack>> acks =
                            Stream.generate(() -> send(producer)).limit(12).toList();
                    List<Received> heldAtOnce = new ArrayList<>();
                    while (heldAtOnce.size() < acks.size()) {
                        heldAtOnce.add(cluster.next());
                    }
                    assertThat(heldAtOnce).extracting(Received::sequence).doesNotHaveDuplicates();
                    for (Received request : heldAtOnce) {
                        request.ack();
                    }
                    CompletableFuture<Void> closed = CompletableFuture.runAsync(producer::close);
                    cluster.next().refuse(ErrorCode.UNKNOWN_STREAM);
                    closed.get();
                }
            }
        }
    }

    @Test
    void aRefusalIsPassedOnOnlyIfNothingCanHaveBeenApplied() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", STICKY.withRetryOnRefusal(false));
            CompletableFuture<Ack> refused = send(producer);
            cluster.next().refuse(ErrorCode.OVERLOADED);
            assertFails(refused, ErrorCode.OVERLOADED);

            CompletableFuture<Ack> bad = send(producer);
            cluster.next().refuse(ErrorCode.BAD_RECORD);
            assertFails(bad, ErrorCode.BAD_RECORD);

            CompletableFuture<Ack> inDoubt = send(producer);
            cluster.next().refuse(ErrorCode.UNAVAILABLE);
            cluster.next().refuse(ErrorCode.OVERLOADED);
            cluster.ack(2);
            assertThat(inDoubt.get().firstOffset()).isEqualTo(2);
        }
    }

    @Test
    void anUnansweredRequestEndsWithItsOutcomeUnknown() throws Exception {
        CompletableFuture<Ack> abandoned;
        try (FakeCluster cluster = new FakeCluster(1)) {
            assertFails(
                    send(cluster.client.producer("s", STICKY.withTimeout(Duration.ofMillis(300)))),
                    ErrorCode.OUTCOME_UNKNOWN);
            abandoned = send(cluster.client.producer("s"));
        }
        assertFails(abandoned, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void sendingWaitsWhileTheBufferIsFull() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", STICKY.withMaxBufferedBytes(1));
            CompletableFuture<Ack> first = send(producer);
            CompletableFuture<Boolean> firstWasAnswered =
                    CompletableFuture.supplyAsync(() -> !send(producer).isDone() && first.isDone());
            cluster.ack(0);
            assertThat(firstWasAnswered.get()).isTrue();
        }
    }

    @Test
    void aProducerGoesToTheNodeThatAReplyNamesIfItWasGivenThatNode() throws Exception {
        try (FakeCluster cluster = new FakeCluster(3)) {
            Producer producer = cluster.client.producer("s");
            FakeNode named = cluster.nodes.get(2);

            assertThat(sendAndName(cluster, producer, 0, named.url().getAuthority())
                            .header("Follows-Next-Node"))
                    .isEqualTo("true");
            assertThat(sendAndName(cluster, producer, 1, "127.0.0.1:1").node()).isSameAs(named);
            Received last = sendAndName(cluster, producer, 2, "127.0.0.1:1");

            assertThat(last.node()).isSameAs(named);
            assertThat(last.header("Follows-Next-Node")).isNull();
        }
    }

    @Test
    void aNewProducerBeginsAtTheHomeThatItsFirstNodeNames() throws Exception {
        try (FakeCluster cluster = new FakeCluster(3)) {
            FakeNode home = cluster.nodes.get(2);
            cluster.nodes.forEach(node -> node.nameFirstHome(home));
            for (int each = 0; each < 3; each++) {
                int probes = home.probesAnswered();
                Producer producer = cluster.client.producer("s", ProducerOptions.DEFAULTS.withOwnConnections(4));
                while (home.probesAnswered() < probes + 2) {
                    Thread.sleep(1);
                }
                CompletableFuture<Ack> ack = send(producer);
                Received first = cluster.next();
                assertThat(first.node()).isSameAs(home);
                first.ack();
                ack.get();
            }
        }
    }

    @Test
    void aProducerThatSurgesGoesToItsSecondNodeWithoutBeingTold() throws Exception {
        try (FakeCluster cluster = new FakeCluster(3)) {
            Producer producer = cluster.client.producer("s");
            CompletableFuture<Ack> small = send(producer);
            Received first = cluster.next();
            FakeNode second = cluster.nodes.get((cluster.nodes.indexOf(first.node()) + 1) % 3);
            first.exchange()
                    .getResponseHeaders()
                    .add("Second-Node", second.url().getAuthority());
            first.ack();
            small.get();
            assertThat(sendAndName(cluster, producer, 1, first.node().url().getAuthority())
                            .node())
                    .isSameAs(first.node());

            var unused = producer.send(Bytes.of(new byte[40_000]), RecordFormat.NDJSON);

            Received large = cluster.next();
            while (large.sequence() < 2) {
                large = cluster.next();
            }
            assertThat(large.node()).isSameAs(second);
        }
    }

    private static Received sendAndName(FakeCluster cluster, Producer producer, long sequence, String next)
            throws Exception {
        CompletableFuture<Ack> ack = send(producer);
        Received request = cluster.next();
        while (request.sequence() < sequence) {
            request = cluster.next();
        }
        request.exchange().getResponseHeaders().add("Next-Node", next);
        request.ack();
        ack.get();
        return request;
    }

    @Test
    void aRequestGetsPastAWholeRackOfSilentNodes() throws Exception {
        try (FakeCluster cluster = new FakeCluster(5)) {
            cluster.nodes.forEach(node -> node.answerProbes(false));
            // It ends before any attempt would time out.
            CompletableFuture<Ack> ack = send(cluster.client.producer("s", STICKY.withTimeout(Duration.ofSeconds(9))));
            for (int silent = 0; silent < 4; silent++) {
                cluster.next();
            }

            cluster.ack(0);

            assertThat(ack.get().accepted()).isOne();
        }
    }

    @Test
    void appendedRowsAreBatchedAndABadOneHarmsNoOther() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer =
                    cluster.client.producer("s", STICKY.withBatchRows(2).withLinger(Duration.ofHours(1)));
            CompletableFuture<Ack> first = producer.append(1, "a");
            assertThatThrownBy(() -> producer.append(2, 2.5).get()).hasMessageStartingWith("column site");
            assertThat(producer.append(3, null)).isSameAs(first);

            Received request = cluster.next();
            List<ColumnType> types = List.of(ColumnType.INT, ColumnType.VARCHAR);
            ColumnBatch batch = new ColumnBatch(types);
            RowsReader reader = new RowsReader(types);
            reader.reset(RecordFormat.BINARY
                    .parse(cluster.client.schema("s"), Bytes.of(request.body()))
                    .bytes());
            reader.next(batch, new boolean[] {true, true});
            assertThat(request.header("Content-Type")).isEqualTo(RecordFormat.BINARY.mediaType());
            assertThat(Arrays.copyOf(batch.column(0).longs, batch.rowCount())).containsExactly(1, 3);
            assertThat(batch.column(1).isNull(1)).isTrue();

            request.refuse(ErrorCode.UNKNOWN_STREAM);
            assertThatThrownBy(producer::flush)
                    .isInstanceOf(MillraceException.class)
                    .hasMessage("as told");

            CompletableFuture<Ack> lingering = cluster.client.producer("s").append(4, "alone");
            cluster.ack(0);
            assertThat(lingering.get().accepted()).isEqualTo(1);
        }
    }

    @Test
    void withOneRequestInFlightABatchEndsOnlyAtItsSize() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer =
                    cluster.client.producer("s", STICKY.withMaxInFlight(1).withLinger(Duration.ofHours(1)));
            long batches = IntStream.range(0, 20_000)
                    .mapToObj(row -> producer.append(row, "a"))
                    .distinct()
                    .count();
            assertThat(batches).isOne();
        }
    }

    @Test
    void closingReportsARefusedSend() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s");
            CompletableFuture<Ack> ack = send(producer);
            cluster.next().refuse(ErrorCode.BAD_RECORD);
            assertFails(ack, ErrorCode.BAD_RECORD);
            assertThatThrownBy(producer::close).hasMessage("as told");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withOneInFlightARequestWaitsForTheReplyBeforeIt(boolean followsData) throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            cluster.nodes.get(0).describeStreamAs("""
                    {'name':'s','columns':[{'name':'ts','type':'TIMESTAMP'}],
                     'watermark':{'column':'ts','follows_data':%s,'delay_ms':0,'max_ahead_ms':1,'max_jump_ms':1}}""".formatted(followsData));
            Producer producer = cluster.client.producer(
                    "s", ProducerOptions.DEFAULTS.withBatchRows(1).withMaxInFlight(1));
            List<CompletableFuture<Ack>> acks = Stream.generate(
                            () -> producer.append(Instant.parse("2020-01-01T00:00:00Z")))
                    .limit(10)
                    .toList();
            for (int sequence = 0; sequence < acks.size(); sequence++) {
                Received refused = cluster.next();
                while (refused.sequence() < sequence) {
                    refused = cluster.next();
                }
                assertThat(refused.sequence()).isEqualTo(sequence);
                refused.refuse(ErrorCode.OVERLOADED);
                assertThat(cluster.ack(sequence).sequence()).isEqualTo(sequence);
                acks.get(sequence).get();
            }
        }
    }
}
