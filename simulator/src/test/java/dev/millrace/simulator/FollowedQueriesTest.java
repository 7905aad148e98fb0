package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.OwnHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What subscriptions really take of the heap stays within what state leaves them. */
class FollowedQueriesTest {
    private static final int HEAP_MIB = 160;
    private static final long HEAP_BYTES = HEAP_MIB << 20;

    /** With no state: 4 MiB, 2% and a third of 40%. */
    private static final long ROOM_BYTES = (4 << 20) + HEAP_BYTES * 16 / 100;

    private final Scene scene = new Scene(Shape.ofNodes(1).withHeap(HEAP_BYTES), "SELECT id FROM s");
    private final List<Subscription> started = new ArrayList<>();
    private final List<Throwable> refusals = new ArrayList<>();
    private final List<ResultLine.Failed> endings = new ArrayList<>();

    @Test
    @OwnHeap(mib = HEAP_MIB)
    void crowdsOfAnyWidthKeepWithinTheirRoomAndGiveItBack() {
        create(0, 1000, "accepted_at");
        create(1000, 2000, "ts");
        int[][] crowds = {{0, 1000, 300}, {1000, 2000, 300}, {985, 1015, 3000}, {0, 1, 9000}, {1000, 1001, 9000}};
        for (int[] crowd : crowds) {
            long before = liveBytes();
            subscribe(crowd[0], crowd[1], crowd[2]);

            assertThat(liveBytes() - before).isBetween(ROOM_BYTES / 2, ROOM_BYTES * 11 / 10);
            assertThat(started.size() + refusals.size()).isEqualTo(crowd[2]);
            assertThat(refusals)
                    .isNotEmpty()
                    .allSatisfy(
                            refusal -> assertThat(refusal).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED));
            assertThat(endings).isEmpty();
            cancelAll();
        }
    }

    @Test
    void windowsThatGrowEndTheWidestAndLeaveRoomToFollowEveryQuery() {
        create(0, 6000, "ts");
        subscribe(0, 1, 1);
        subscribe(0, 6000, 5);
        int wide = started.size() - 1;
        MemoryAccount.Share windows = scene.machine(0).memory().share(MemoryUse.WINDOWS);

        windows.take(windows.limitBytes() * 4 / 5);
        scene.world.runFor(1000);

        assertThat(endings)
                .hasSizeBetween(1, wide - 1)
                .allMatch(line -> line.error().code() == ErrorCode.OVERLOADED);
        cancelAll();
        subscribe(0, 6000, 1);
        assertThat(started).hasSize(1);
    }

    @Test
    void aSubscriptionThatIsNeverStartedKeepsNoRoom() {
        create(0, 1000, "accepted_at");
        for (int round = 0; round < 100; round++) {
            scene.await(ask(0, 1000));
            scene.world.runFor(200);
        }
        subscribe(0, 1000, 20);
        assertThat(started).hasSize(20);
    }

    private void create(int from, int to, String time) {
        scene.sql(
                0,
                "CREATE STREAM m (id BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + LargeStateTest.each(
                                from,
                                to,
                                n ->
                                        "CREATE QUERY query_%d AS SELECT COUNT(*) FROM TUMBLE(m, %s, INTERVAL '1' SECOND) WHERE id = %1$d GROUP BY window_end;"
                                                .formatted(n, time)));
        scene.world.runFor(3000);
    }

    /** They all ask before the first is answered. */
    private void subscribe(int from, int to, int count) {
        for (int each = 0; each < count; each++) {
            var unused = ask(from, to).whenComplete((subscription, refusal) -> {
                if (refusal == null) {
                    started.add(subscription);
                    subscription.start();
                } else {
                    refusals.add(refusal);
                }
            });
        }
        scene.world.runFor(3000);
    }

    private CompletableFuture<Subscription> ask(int from, int to) {
        List<Cursor> cursors = IntStream.range(from, to)
                .mapToObj(n -> new Cursor("query_" + n, 0L))
                .toList();
        return scene.node(0).subscribe(cursors, (lines, sent) -> {
            lines.stream()
                    .filter(ResultLine.Failed.class::isInstance)
                    .map(ResultLine.Failed.class::cast)
                    .forEach(endings::add);
            sent.run();
        });
    }

    private void cancelAll() {
        started.forEach(Subscription::cancel);
        started.clear();
        refusals.clear();
        scene.world.runFor(3000);
    }

    private static long liveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
