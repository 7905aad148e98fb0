package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.CpuCosts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node, whose forks take 60% of their thread at the usual load. The producer keeps what is refused, and sends it again. */
final class ForksThatLoseGroundTest {
    private static final String CLOCK = ", WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND";
    private static final String DATA = ", WATERMARK FOR ts AS ts - INTERVAL '2' SECOND";
    private static final int ROWS = 40;
    private static final long GAP_MS = 200;

    /** Folding is all that takes time. */
    private static final class Folding implements CpuCosts {
        long units;
        long nanosPerUnit;

        @Override
        public long ofTask() {
            return 1000;
        }

        @Override
        public long of(Work work, long amount) {
            units += work == Work.FOLD_UNIT ? amount : 0;
            return work == Work.FOLD_UNIT ? amount * nanosPerUnit : 0;
        }

        @Override
        public long ofSending(int frameBytes) {
            return 0;
        }

        @Override
        public long ofReceiving(int frameBytes, Traffic traffic) {
            return 0;
        }
    }

    private final Folding folding = new Folding();
    private final Deque<Bytes> unsent = new ArrayDeque<>();
    private final List<Long> refusedAt = new ArrayList<>();
    private Desk desk;
    private int load = 1;
    private boolean isSending;

    @ParameterizedTest
    @CsvSource({"accepted_at, false", "ts, false", "ts, true"})
    void aStormIsRefusedAndTheRefusalsEndByThemselves(String time, boolean followsData) {
        begin(time, followsData ? DATA : CLOCK, 3, 3);

        load = 5;
        desk.world.runFor(17_000);
        ClusterStatus status = desk.status();
        assertThat(status.ready()).as("ready while the forks lose ground").isFalse();
        assertThat(status.problems()).anyMatch(problem -> problem.contains("most queries on s are in forks"));
        assertThat(refusedAt).isNotEmpty();
        desk.world.runFor(10_000);
        load = 1;

        long endedAt = desk.now();
        for (int second = 0; second < 240; second++) {
            desk.world.runFor(1000);
            assertThat(lagMs()).as("the lag of the slowest shard").isLessThan(40_000);
        }
        assertIsCurrent();
        assertThat(refusedAt).allMatch(at -> at < endedAt + 220_000);
    }

    @Test
    void aLastingOverloadLeavesResultsOnlySecondsBehind() {
        begin("accepted_at", CLOCK, 3, 3);

        load = 3;
        desk.world.runFor(60_000);
        long offset = desk.view(0).nextOffset(0);
        for (int second = 0; second < 40; second++) {
            desk.world.runFor(1000);
            assertThat(lagMs()).isLessThan(15_000);
        }

        double capacity = 40 * (1000 / GAP_MS) * ROWS / 0.6;
        assertThat((double) (desk.view(0).nextOffset(0) - offset)).isGreaterThan(0.9 * capacity);
        assertThat(desk.status().ready()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "5, 2"})
    void fewCostlyQueriesCauseNoRefusal(int queries, int forked) {
        begin("accepted_at", CLOCK, queries, forked);

        load = 5;
        desk.world.runFor(60_000);

        assertThat(lagMs()).isGreaterThan(20_000);
        assertThat(refusedAt).isEmpty();
        assertThat(desk.status().ready()).isTrue();
    }

    @Test
    void aBacklogThatIsBeingWorkedOffCausesNoRefusal() {
        begin("ts", CLOCK, 3, 3);

        desk.fleet.hosts().get(0).machine().freeze(12_000);
        desk.world.runFor(16_000);
        assertThat(lagMs()).isGreaterThan(2000);
        desk.world.runFor(45_000);

        assertThat(refusedAt).isEmpty();
        assertIsCurrent();
    }

    private void begin(String time, String watermark, int queries, int forked) {
        desk = new Desk(Shape.ofNodes(1), "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, w BIGINT" + watermark + ")");
        desk.fleet.hosts().get(0).machine().setCpuCount(2);
        desk.fleet.hosts().get(0).machine().setCpuCosts(folding);
        desk.restartFromCheckpoints();
        for (int query = 0; query < queries; query++) {
            // An alarm stays in its fork however cheap it is.
            desk.sql(
                    "CREATE ALARM q%d ON TUMBLE(s, %s, INTERVAL '1' SECOND) PER meter WHERE w %s RAISE WHEN SUM(w + %d) < 0"
                            .formatted(query, time, query < forked ? "> 0" : "= 0", query));
        }
        desk.world.runFor(12_000);
        IntStream.range(0, forked).forEach(query -> desk.fork("q" + query));
        desk.world.every(GAP_MS, this::produce);
        desk.world.runFor(15_000);
        folding.units = 0;
        desk.world.runFor(10_000);
        folding.nanosPerUnit = 6_000_000_000L / folding.units;
        desk.world.runFor(15_000);
        assertIsCurrent();
    }

    private void produce() {
        String csv = IntStream.range(0, ROWS)
                .mapToObj(row -> desk.now() + "," + row + ",7")
                .collect(Collectors.joining("\n", "ts,meter,w\n", "\n"));
        for (int request = 0; request < load; request++) {
            unsent.add(Bytes.of(csv.getBytes(StandardCharsets.UTF_8)));
        }
        sendNext();
    }

    private void sendNext() {
        if (isSending || unsent.isEmpty()) {
            return;
        }
        isSending = true;
        var unused = desk.nextNode()
                .ingest("s", RecordFormat.CSV, unsent.element(), null)
                .whenComplete((ack, failure) -> desk.world.after(0, () -> onReply((MillraceException) failure)));
    }

    private void onReply(MillraceException refusal) {
        if (refusal == null) {
            unsent.remove();
        } else if (refusal.code() == ErrorCode.OVERLOADED) {
            refusedAt.add(desk.now());
        }
        desk.world.after(refusal == null ? 0 : refusal.retryAfterMs(), () -> {
            isSending = false;
            sendNext();
        });
    }

    private long lagMs() {
        return desk.await(desk.nextNode().status()).shards().stream()
                .mapToLong(ClusterStatus.ShardStatus::lagMs)
                .max()
                .orElseThrow();
    }

    private void assertIsCurrent() {
        assertThat(desk.status().ready()).isTrue();
        assertThat(unsent.size()).isLessThan(3);
        assertThat(lagMs()).isLessThanOrEqualTo(2000);
        assertThat(Desk.only(ResultLine.Progress.class, desk.follow(new Cursor("q0", 0L))))
                .last()
                .matches(progress -> progress.time() > desk.now() - 6000, "is recent");
    }
}
