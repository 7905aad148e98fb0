package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test is a fault that users of other engines have reported, with what should happen instead. */
class ReportedClusterFaultsTest {
    private static final String IDS = "SELECT id FROM s";
    private static final String COUNTS =
            "SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final long SLOW_TASK_MICROS = 60_000;

    @Test
    void aSenderDoesNotWaitForItsSlowestReceiver() {
        Scene scene = new Scene(5, COUNTS);
        scene.subscribe(1);
        // The first node is slow so that it has to pass its work on.
        scene.machine(0).setCpuTaskMicros(SLOW_TASK_MICROS);
        scene.machine(4).setCpuTaskMicros(10 * SLOW_TASK_MICROS);
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        while (replies.size() < 200) {
            replies.add(scene.ingest(0, 1, 500));
            scene.world.runFor(50);
        }
        scene.world.runFor(2000);

        long sent = replies.size() * 500L;
        assertThat(replies).allMatch(reply -> reply.isDone() && !reply.isCompletedExceptionally());

        assertThat(scene.results().stream().mapToLong(Long::longValue).sum()).isEqualTo(sent);
        long byQuickNodes = IntStream.of(1, 2, 3)
                .mapToLong(node -> takenForOthers(scene, node))
                .sum();
        assertThat(byQuickNodes).isGreaterThan(Math.max(sent / 2, 10 * takenForOthers(scene, 4)));
    }

    @Test
    void aRestartGivesAQueryNoRowOlderThanItself() {
        Scene scene = new Scene(3, IDS);
        scene.await(scene.ingest(0, 1, 1));
        long startsAt = scene.sql(1, "CREATE QUERY later AS " + IDS).startsAt();
        scene.await(scene.ingest(2, 2, 1));

        // No checkpoint has these rows yet, so both are read from the log again.
        scene.world.machines().forEach(Machine::cutPower);
        scene.awaitReady();
        scene.await(scene.ingest(0, 3, 1));

        assertThat(readAfter(scene, 0, "later", 0)).containsExactly(2L, 3L);
        assertThat(readAfter(scene, 0, "q", 0)).containsExactly(1L, 2L, 3L);
        assertThat(scene.sql(2, "CREATE QUERY later AS " + IDS).startsAt()).isEqualTo(startsAt);
    }

    @Test
    void fullRestartsRepeatNoRow() {
        Scene scene = new Scene(3, COUNTS);
        scene.sql(0, "CREATE QUERY ids AS " + IDS);
        // The stops fall before a window has closed, after it has, and after a checkpoint.
        long[] waitsMs = {0, 2000, 12_000};
        for (int round = 0; round < waitsMs.length; round++) {
            scene.await(scene.ingest(round, round, round + 1));
            scene.world.runFor(waitsMs[round]);
            scene.world.machines().forEach(Machine::cutPower);
            scene.awaitReady();
            scene.world.runFor(1000);
        }

        for (int node = 0; node < 3; node++) {
            assertThat(readAfter(scene, node, "q", 0)).containsExactly(1L, 2L, 3L);
            assertThat(readAfter(scene, node, "ids", 0)).containsExactly(0L, 1L, 1L, 2L, 2L, 2L);
        }
    }

    /** The simulator has one thread, so neither a query nor a subscription can have its own. */
    @Test
    void oneSmallNodeServesThousandsOfQueriesAndSubscribers() {
        int queries = 2000;
        Scene scene = new Scene(1, IDS);
        scene.sql(
                0,
                IntStream.range(0, queries)
                        .mapToObj(id -> "CREATE QUERY q%1$d AS SELECT id FROM s WHERE id = %1$d".formatted(id))
                        .collect(Collectors.joining(";")));
        IntStream.range(0, queries).forEach(id -> scene.subscribe(0, "q" + id));

        List<CompletableFuture<Ack>> replies = IntStream.range(0, queries)
                .mapToObj(id -> scene.ingest(0, id, 1))
                .toList();
        scene.world.runFor(500);

        assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
        assertThat(scene.results().stream().sorted().toList())
                .isEqualTo(LongStream.range(0, queries).boxed().toList());
    }

    @Test
    void aSubscriberThatReturnsGetsWhatItMissedOrIsToldThatItExpired() {
        Scene scene = new Scene(3, IDS);
        scene.sql(0, "CREATE QUERY brief WITH (retention = '1 second') AS " + IDS);
        long lastHandled = scene.await(scene.ingest(0, 1, 1)).acceptedAt() + 1;
        assertThat(readAfter(scene, 0, "q", 0)).containsExactly(1L);

        scene.machine(0).kill();
        scene.awaitReady();
        scene.await(scene.ingest(1, 2, 1));
        scene.await(scene.ingest(2, 3, 1));
        scene.world.runFor(40_000);

        assertThat(readAfter(scene, 1, "q", lastHandled)).containsExactly(2L, 3L);
        assertThat(refusalOf(scene, new Cursor("brief", lastHandled))).isEqualTo(ErrorCode.PAST_RETENTION);
    }

    private static List<Long> readAfter(Scene scene, int node, String query, long after) {
        List<Long> values = new ArrayList<>();
        Subscriber subscriber = (lines, sent) -> {
            for (ResultLine line : lines) {
                if (line instanceof ResultLine.Window window) {
                    for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                        values.add((Long) ResultValues.read(in));
                    }
                }
            }
            sent.run();
        };
        Subscription subscription =
                scene.await(scene.node(node).subscribe(List.of(new Cursor(query, after)), subscriber));
        subscription.start();
        scene.world.runFor(500);
        subscription.cancel();
        return values;
    }

    private static ErrorCode refusalOf(Scene scene, Cursor cursor) {
        CompletableFuture<?> reply = scene.node(2).subscribe(List.of(cursor), (lines, sent) -> sent.run());
        return scene.await(reply.handle((opened, failure) -> ((MillraceException) failure).code()));
    }

    private static long takenForOthers(Scene scene, int node) {
        return scene.await(scene.node(1).status()).nodes().stream()
                .filter(status -> status.address().equals(scene.machine(node).address()))
                .flatMap(status -> status.steps().stream())
                .filter(step -> step.step().equals("ingest"))
                .mapToLong(StepCounts::ranForOthers)
                .sum();
    }
}
