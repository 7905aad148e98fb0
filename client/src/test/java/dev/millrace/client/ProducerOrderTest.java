package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(FakeNode.PATIENCE_S)
class ProducerOrderTest {
    private static final String AFTER = "Producer-After";
    private static final ProducerOptions ORDERED = ProducerOptions.DEFAULTS.withOrder(true);

    private static List<CompletableFuture<Ack>> send(Producer producer, int requests) {
        return Stream.generate(() -> producer.send(Bytes.EMPTY, RecordFormat.NDJSON))
                .limit(requests)
                .toList();
    }

    private static List<Received> take(FakeCluster cluster, int requests) throws InterruptedException {
        List<Received> taken = new ArrayList<>();
        while (taken.size() < requests) {
            taken.add(cluster.next());
        }
        taken.sort(Comparator.comparingLong(Received::sequence));
        return taken;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onAStreamWithAWatermarkRequestsAreOutTogetherAndEachNamesTheOneBefore(boolean followsData) throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            cluster.nodes.get(0).describeStreamAs("""
                    {'name':'s','columns':[{'name':'ts','type':'TIMESTAMP'}],
                     'watermark':{'column':'ts','follows_data':%s,'delay_ms':0,'max_ahead_ms':1,'max_jump_ms':1}}""".formatted(followsData));
            assertThat(namesInFourAppends(cluster, Instant.parse("2020-01-01T00:00:00Z")))
                    .containsExactly(null, "0", "1", "2");
        }
    }

    @Test
    void onAnotherStreamTheyDoToo() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            assertThat(namesInFourAppends(cluster, 1, "a")).containsExactly(null, "0", "1", "2");
        }
    }

    /** The test is the sequencer, and has no room for the first request at first. */
    @Test
    void byDefaultARecoveryDoesNotOvertakeItsSagOnAStreamWithNoWatermark() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", ProducerOptions.DEFAULTS.withBatchRows(1));
            List<CompletableFuture<Ack>> acks = List.of(producer.append(1, "sag"), producer.append(1, "recovery"));
            List<Received> first = take(cluster, acks.size());
            first.get(0).refuse(ErrorCode.OVERLOADED);

            List<Long> log = new ArrayList<>();
            for (Received request = first.get(1); ; request = cluster.next()) {
                String after = request.header(AFTER);
                if (after != null && !log.contains(Long.valueOf(after))) {
                    request.refuse(ErrorCode.OUT_OF_ORDER);
                    continue;
                }
                if (!log.contains(request.sequence())) {
                    log.add(request.sequence());
                }
                request.ack();
                if (log.size() == acks.size()) {
                    break;
                }
            }
            assertThat(log).containsExactly(0L, 1L);
        }
    }

    private static List<String> namesInFourAppends(FakeCluster cluster, Object... row) throws InterruptedException {
        Producer producer = cluster.client.producer("s", ProducerOptions.DEFAULTS.withBatchRows(1));
        List<CompletableFuture<Ack>> acks =
                Stream.generate(() -> producer.append(row)).limit(4).toList();
        return take(cluster, acks.size()).stream()
                .map(each -> each.header(AFTER))
                .toList();
    }

    @Test
    void thoseBehindARetryFollowItWithoutWaitingForItsReply() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            send(cluster.client.producer("s", ORDERED), 3);
            List<Received> first = take(cluster, 3);
            first.get(2).refuse(ErrorCode.OUT_OF_ORDER);
            first.get(1).refuse(ErrorCode.OUT_OF_ORDER);
            first.get(0).refuse(ErrorCode.UNAVAILABLE);

            assertThat(take(cluster, 3)).extracting(each -> each.header(AFTER)).containsExactly(null, "0", "1");
        }
    }

    @Test
    void thoseBehindOneThatCameOutOfOrderFollowItAgainBeforeTheyAreRefused() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", ORDERED);
            List<CompletableFuture<Ack>> acks = send(producer, 4);
            List<Received> first = take(cluster, 4);
            first.get(0).ack();
            acks.get(0).get();
            first.get(1).refuse(ErrorCode.OUT_OF_ORDER);

            List<Received> again = take(cluster, 3);
            assertThat(again).extracting(Received::sequence).containsExactly(1L, 2L, 3L);
            assertThat(again).extracting(each -> each.header(AFTER)).containsExactly(null, "1", "2");

            first.get(2).refuse(ErrorCode.OUT_OF_ORDER);
            first.get(3).refuse(ErrorCode.OUT_OF_ORDER);
            for (Received request : again) {
                request.ack();
            }
            acks.get(3).get();
            send(producer, 1);
            assertThat(cluster.next().sequence()).isEqualTo(4);
        }
    }

    @Test
    void aRequestThatFailsForGoodLeavesTheChain() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            send(cluster.client.producer("s", ORDERED), 3);
            List<Received> first = take(cluster, 3);
            first.get(2).refuse(ErrorCode.OUT_OF_ORDER);
            first.get(1).refuse(ErrorCode.BAD_RECORD);

            Received again = cluster.next();
            assertThat(again.sequence()).isEqualTo(2);
            assertThat(again.header(AFTER)).isEqualTo("0");
        }
    }

    @Test
    void thoseBehindAnAbandonedRequestShareItsRefusalAndAreNotFollowed() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", ORDERED.withRetryOnRefusal(false));
            List<CompletableFuture<Ack>> acks = send(producer, 4);
            List<Received> first = take(cluster, 4);
            first.get(1).refuse(ErrorCode.OVERLOADED);
            assertThat(codeOf(acks.get(1))).isEqualTo(ErrorCode.OVERLOADED);

            send(producer, 1);
            assertThat(cluster.next().header(AFTER)).isEqualTo("0");
            for (int follower = 2; follower < 4; follower++) {
                first.get(follower).refuse(ErrorCode.OUT_OF_ORDER);
                assertThat(codeOf(acks.get(follower))).isEqualTo(ErrorCode.OVERLOADED);
            }
        }
    }

    private static ErrorCode codeOf(CompletableFuture<Ack> failed) throws Exception {
        return failed.handle((ack, failure) -> ((MillraceException) failure).code())
                .get();
    }

    @Test
    void aPipelineLeavesASilentNodeTogether() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            cluster.nodes.forEach(node -> node.answerProbes(false));
            send(cluster.client.producer("s", ORDERED), 3);

            List<Received> copies = new ArrayList<>();
            FakeNode silent = cluster.next().node();
            while (copies.size() < 3) {
                Stream.of(cluster.next()).filter(each -> each.node() != silent).forEach(copies::add);
            }
            assertThat(copies).extracting(each -> each.header(AFTER)).containsExactlyInAnyOrder(null, "0", "1");
        }
    }

    @Test
    void aHeavyProducersRequestsGoToSeveralNodesAtOnceAndEachNamesTheOneBefore() throws Exception {
        try (FakeCluster cluster = new FakeCluster(9)) {
            Producer producer = cluster.client.producer("s", ORDERED);
            Bytes body = Bytes.of(new byte[4 << 20]);
            for (int request = 0; request < 7; request++) {
                var unused = producer.send(body, RecordFormat.NDJSON);
            }

            Map<Long, Received> first = new TreeMap<>();
            while (first.size() < 7) {
                Received request = cluster.next();
                first.putIfAbsent(request.sequence(), request);
            }
            assertThat(first.values())
                    .extracting(each -> each.header(AFTER))
                    .containsExactly(null, "0", "1", "2", "3", "4", "5");
            assertThat(first.values().stream()
                            .filter(each -> "true".equals(each.header("Producer-Striped")))
                            .map(Received::node)
                            .distinct())
                    .hasSizeGreaterThan(1);
        }
    }

    /** The test is the sequencer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theLogIsInOrderWhateverIsRefused(int nodes) throws Exception {
        int requests = 150;
        long bad = 70;
        Random random = new Random(nodes);
        try (FakeCluster cluster = new FakeCluster(nodes)) {
            List<CompletableFuture<Ack>> acks = send(cluster.client.producer("s", ORDERED), requests);
            List<Long> log = new ArrayList<>();
            while (log.size() < requests - 1) {
                Received request = cluster.next();
                String after = request.header(AFTER);
                int roll = random.nextInt(20);
                if (log.contains(request.sequence())) {
                    request.ack();
                } else if (request.sequence() == bad) {
                    request.refuse(ErrorCode.BAD_RECORD);
                } else if (roll < 2) {
                    request.refuse(roll == 0 ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE);
                } else if (after != null && !log.contains(Long.valueOf(after))) {
                    request.refuse(ErrorCode.OUT_OF_ORDER);
                } else {
                    log.add(request.sequence());
                    request.ack();
                }
            }

            assertThat(log)
                    .isEqualTo(LongStream.range(0, requests)
                            .filter(sequence -> sequence != bad)
                            .boxed()
                            .toList());
            assertThat(acks.get(requests - 1).get().firstOffset()).isEqualTo(requests - 1);
        }
    }
}
