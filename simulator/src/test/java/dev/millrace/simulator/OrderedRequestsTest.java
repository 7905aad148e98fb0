package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Pipelining;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedRequestsTest {
    private static final String QUERY = "SELECT id FROM s WHERE id < 0";

    private Scene scene = new Scene(3, QUERY);

    @Test
    void aRequestNeverEntersBeforeTheOneThatItFollows() {
        assertRefused(send(0, 1, 0L), ErrorCode.OUT_OF_ORDER);
        assertThat(scene.await(send(1, 0, null)).firstOffset()).isZero();
        assertRefused(send(1, 2, 1L), ErrorCode.OUT_OF_ORDER);

        assertThat(scene.await(send(2, 1, 0L)).firstOffset()).isOne();
        assertThat(scene.await(send(0, 2, 1L)).firstOffset()).isEqualTo(2);
        assertThat(endOffset()).isEqualTo(3);
    }

    @Test
    void aRepeatGetsItsFirstReplyWhateverItFollows() {
        Ack first = scene.await(send(0, 5, null));
        Ack repeat = scene.await(send(1, 5, 4L));
        assertThat(repeat.duplicate()).isTrue();
        assertThat(repeat.firstOffset()).isEqualTo(first.firstOffset());
    }

    @Test
    void aForgottenNumberMayBeFollowed() {
        for (long sequence = 0; sequence <= Limits.REMEMBERED_SEQUENCES; sequence++) {
            scene.await(send(0, sequence, null));
        }
        assertThat(scene.await(send(1, 100, 0L)).duplicate()).isFalse();
    }

    @Test
    void aMoveIsJudgedOnlyOnceItsRequestIsInOrder() {
        Condition move = new Condition.After(0, new Condition.Move("file", "", "9"), null);
        assertRefused(send(0, new ProducerNumber("p", 1, move), "1"), ErrorCode.OUT_OF_ORDER);
        scene.await(send(0, 0, null));
        scene.await(send(0, new ProducerNumber("p", 1, move), "1"));
        assertRefused(send(0, new ProducerNumber("p", 2, move), "2"), ErrorCode.POSITION_MOVED);
    }

    @Test
    void theFollowersOfABadBodyAreNotStored() {
        long before = scene.machine(0).disk().usedBytes();
        CompletableFuture<Ack> bad = send(0, new ProducerNumber("p", 0), "oops");
        List<CompletableFuture<Ack>> followers = LongStream.range(1, 64)
                .mapToObj(sequence -> scene.node(0)
                        .ingest(
                                "s",
                                RecordFormat.NDJSON,
                                PipelinedProducer.body("1, \"tag\": \"" + "x".repeat(200) + sequence + "\"", 1),
                                PipelinedProducer.number("p", sequence, sequence - 1)))
                .toList();

        assertRefused(bad, ErrorCode.BAD_RECORD);
        followers.forEach(follower -> assertRefused(follower, ErrorCode.OUT_OF_ORDER));
        assertThat(scene.machine(0).disk().usedBytes() - before).isLessThan(63 * 100);
        assertThat(scene.await(send(0, 1, null)).firstOffset()).isZero();
    }

    @Test
    void aHealthyPipelineIsNeverRefusedAndKeepsItsPace() {
        scene = new Scene(new Shape(5, 0, 4, 256 << 20, Shape.ofNodes(5).shardBudget()), QUERY);
        scene.world.network().setDelayMicros(100, 3000);
        List<PipelinedProducer> producers = producers(4, index -> () -> host(index % 2), false);

        run(producers, 3000, 1);

        assertOrderedAndOnce(producers);
        assertThat(producers).allSatisfy(producer -> {
            assertThat(producer.refusals).isEmpty();
            assertThat(producer.acks).hasSizeGreaterThan(2000);
        });
        assertThat(scene.await(scene.node(0).holds(stream()))).isEmpty();
    }

    @Test
    void aPipelineKeepsItsOrderWithNoRefusalWhileItsNodeSpills() {
        scene = new Scene(5, "SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        List<PipelinedProducer> producers = producers(5, index -> () -> host(index), false);
        scene.machine(0).setCpuTaskMicros(60_000);

        run(producers, 4000, 10);

        assertOrderedAndOnce(producers);
        assertThat(scene.await(scene.node(0).status()).nodes().stream()
                        .flatMap(node -> node.steps().stream())
                        .filter(counts -> counts.step().equals("ingest"))
                        .mapToLong(StepCounts::routedOn)
                        .sum())
                .isPositive();
        assertThat(producers)
                .allSatisfy(producer -> assertThat(producer.refusals).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void orderAndOnceOutlastCrashesPausesAndRetries(int round) {
        scene = new Scene(round % 2 == 0 ? 3 : 5, QUERY);
        scene.world.runFor(137L * round);
        Dice dice = scene.fleet.dice();
        scene.world.network().setLossRate(0.002 * round);
        scene.world.network().setRepeatRate(0.01);
        scene.world.network().setReordering(0.02, 30);
        List<PipelinedProducer> producers =
                producers(3, index -> () -> dice.chance(0.02 * index) ? scene.fleet.anyHost() : host(index), true);

        for (int fault = 0; fault < 6; fault++) {
            Host victim = host(fault % scene.fleet.hosts().size());
            victim.hold();
            switch ((fault + round) % 3) {
                case 0 -> victim.machine().kill();
                case 1 -> victim.machine().cutPower();
                default -> victim.machine().pause();
            }
            sendFor(producers, dice.between(200, 2500), 10);
            if (victim.machine().isPaused()) {
                victim.machine().resume();
            }
            victim.release();
            sendFor(producers, 2500, 10);
        }
        run(producers, 0, 10);

        assertOrderedAndOnce(producers);
        assertThat(producers)
                .allSatisfy(producer ->
                        assertThat(producer.refusals).contains(ErrorCode.OUT_OF_ORDER, ErrorCode.BAD_RECORD));
    }

    @Test
    void stripesEnterInOrderInOneTickThoughTheyComeBackwardsAtSeveralNodes() {
        scene.await(send(0, 0, null));
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int sequence = 6; sequence > 0; sequence--) {
            replies.add(0, sendStriped(sequence % 3, sequence));
            scene.world.runFor(10);
        }

        List<Ack> acks = replies.stream().map(scene::await).toList();
        assertThat(acks).extracting(Ack::firstOffset).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(acks).extracting(Ack::acceptedAt).containsOnly(acks.get(0).acceptedAt());
    }

    @Test
    void aStripeWhosePredecessorNeverComesIsRefusedAndHoldsUpNobodyElse() {
        CompletableFuture<Ack> orphan = sendStriped(1, 5);
        scene.world.runFor(20);
        scene.await(send(1, new ProducerNumber("other", 0), "7"));
        assertThat(orphan).isNotDone();

        assertRefused(orphan, ErrorCode.OUT_OF_ORDER);
        assertThat(endOffset()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stripesKeepOrderAndOnceWhicheverNodeDiesAndWhenever(int victim) {
        long sequence = 0;
        scene.await(send(0, sequence, null));
        for (long afterMs = 0; afterMs < 40; afterMs += 7) {
            long first = sequence + 1;
            sequence += 6;
            for (long each = sequence; each >= first; each--) {
                var unused = sendStriped((int) (each % 3), each);
            }
            scene.world.runFor(afterMs);
            host(victim).machine().cutPower();
            scene.world.runFor(8000);
            for (long each = first; each <= sequence; each++) {
                assertThat(scene.await(sendStriped((int) (each % 3), each)).firstOffset())
                        .isEqualTo(each);
            }
        }
        assertThat(endOffset()).isEqualTo(sequence + 1);
    }

    private CompletableFuture<Ack> sendStriped(int node, long sequence) {
        ProducerNumber number = PipelinedProducer.number("p", sequence, sequence - 1);
        scene.node(node).noteStripe(number);
        return send(node, number, sequence + " ".repeat(Pipelining.LEAST_STRIPED_BYTES));
    }

    private List<PipelinedProducer> producers(int count, IntFunction<Supplier<Host>> hosts, boolean sendBadBodies) {
        return IntStream.range(0, count)
                .mapToObj(index -> new PipelinedProducer(scene.fleet, "p" + index, hosts.apply(index), sendBadBodies))
                .toList();
    }

    private void sendFor(List<PipelinedProducer> producers, long durationMs, long gapMs) {
        for (long ms = 0; ms < durationMs; ms += gapMs) {
            producers.forEach(PipelinedProducer::sendMore);
            scene.world.runFor(gapMs);
        }
    }

    private void run(List<PipelinedProducer> producers, long durationMs, long gapMs) {
        sendFor(producers, durationMs, gapMs);
        assertThat(scene.world.runUntil(() -> producers.stream().allMatch(PipelinedProducer::isSettled), 120_000))
                .isTrue();
    }

    private void assertOrderedAndOnce(List<PipelinedProducer> producers) {
        scene.world.runFor(2000);
        long rows = producers.stream()
                .mapToLong(PipelinedProducer::assertEachGoodRequestIsLoggedInOrder)
                .sum();
        assertThat(endOffset()).isEqualTo(rows);
    }

    private Host host(int index) {
        return scene.fleet.hosts().get(index);
    }

    private StreamInfo stream() {
        return scene.await(scene.node(0).stream("s"));
    }

    private long endOffset() {
        return scene.await(scene.node(0).read(stream(), 0)).endOffset();
    }

    private CompletableFuture<Ack> send(int node, long sequence, @Nullable Long after) {
        return send(node, PipelinedProducer.number("p", sequence, after), Long.toString(sequence));
    }

    private CompletableFuture<Ack> send(int node, ProducerNumber number, String id) {
        return scene.node(node).ingest("s", RecordFormat.NDJSON, PipelinedProducer.body(id, 1), number);
    }

    private void assertRefused(CompletableFuture<?> reply, ErrorCode code) {
        assertThatThrownBy(() -> scene.await(reply))
                .cause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
