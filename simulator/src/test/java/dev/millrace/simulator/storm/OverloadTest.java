package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes, with links, disks or CPU as the limit. Producers abandon a request that is refused. */
class OverloadTest {
    private static final int ROWS = 2500;
    private static final Bytes BODY = noise(ROWS);

    /** In requests a second, whichever the limit is. */
    private static final int CAPACITY = 600;

    private static final int PRODUCERS = 90;

    private final CountingCluster cluster = new CountingCluster(1, 3, "default", 1, 1);
    private final World world = cluster.world();
    private final List<MillraceException> errors = new ArrayList<>();
    private final List<Long> acksMs = new ArrayList<>();
    private Bytes body = BODY;
    private RecordFormat format = RecordFormat.BINARY;
    private Client client = Client.UNKNOWN;
    private int sent;

    @Test
    void fullLinks() {
        // Each link carries a third of all requests.
        world.network().setBandwidth((from, to) -> true, (long) CAPACITY * BODY.length() / 3);
        holdsUpUnderFiveTimesItsCapacity();
    }

    @Test
    void fullDisks() {
        world.machines().forEach(machine -> machine.disk().setBandwidth((long) CAPACITY * BODY.length()));
        holdsUpUnderFiveTimesItsCapacity();
    }

    @Test
    void fullCores() {
        format = RecordFormat.NDJSON;
        body = CountingCluster.body(format, ROWS);
        // Tasks cost 20 microseconds, and each node has one core. A tenth of it is left for the tasks that are not
        // parses.
        IntStream.range(0, 3).forEach(node -> cluster.setTasksPerParse(node, 3 * 45_000 / CAPACITY));
        holdsUpUnderFiveTimesItsCapacity();
        assertThat(cluster.delaysMs().values()).as("from the first moment").allMatch(delayMs -> delayMs < 150);
    }

    @Test
    void aFivefoldStepThatFitsIsNotRefused() {
        world.network().setBandwidth((from, to) -> true, 2L * CAPACITY * BODY.length());
        offer(CAPACITY, 1000);
        offer(5 * CAPACITY, 1000);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
        assertThat(Collections.max(acksMs)).isLessThan(150);
    }

    @Test
    void aBriefStallOfTheWholeClusterIsNotRefused() {
        offer(3 * CAPACITY, 1000);
        world.network().setSlowLinks((from, to) -> true, 200);
        offer(3 * CAPACITY, 200);
        world.network().setSlowLinks((from, to) -> false, 0);
        offer(3 * CAPACITY, 1500);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
    }

    @Test
    void producersThatPreferToWaitAreRefusedOnlyInALastingOverload() {
        client = new Client("", true);
        world.machines().forEach(machine -> machine.disk().setBandwidth((long) CAPACITY * BODY.length()));
        offer(CAPACITY / 2, 1000);
        offer(2 * CAPACITY, 450);
        offer(CAPACITY / 4, 1000);
        assertThat(errors).isEmpty();
        assertThat(Collections.max(acksMs)).isGreaterThan(350);
        acksMs.clear();
        offer(CAPACITY / 2, 500);
        assertThat(Collections.max(acksMs)).isLessThan(100);

        offer(2 * CAPACITY, 3000);
        cluster.settleAndCheck();
        assertThat(errors).isNotEmpty().allMatch(error -> error.code() == ErrorCode.OVERLOADED);
    }

    @Test
    void aFloodOfLargeBodiesIsRefusedPastTheMemoryForThem() {
        Ingest large = new Ingest(CountingCluster.streamName(0), RecordFormat.BINARY, noise(100_000), null);
        IntStream.range(0, 40).forEach(count -> cluster.send(0, large, 100_000, world.wallMs(), errors::add));
        cluster.settleAndCheck();

        assertThat(errors)
                .containsNull()
                .filteredOn(error -> error != null)
                .hasSizeGreaterThan(20)
                .allMatch(error -> error.code() == ErrorCode.OVERLOADED)
                .anyMatch(error -> error.getMessage().contains("memory"));
    }

    private void holdsUpUnderFiveTimesItsCapacity() {
        offer(CAPACITY / 4, 1000);
        assertThat(errors).isEmpty();
        offer(5 * CAPACITY, 1500);
        acksMs.clear();
        long steadyFrom = world.wallMs();
        offer(5 * CAPACITY, 2000);
        int accepted = acksMs.size();
        offer(CAPACITY / 4, 500);
        assertThat(errors)
                .isNotEmpty()
                .allMatch(error -> error.code() == ErrorCode.OVERLOADED && error.retryAfterMs() > 0);
        errors.clear();
        offer(CAPACITY / 4, 1000);
        cluster.settleAndCheck();

        assertThat(errors).isEmpty();
        assertThat(accepted / 2).isGreaterThan(CAPACITY * 9 / 10);
        assertThat(cluster.delaysMs().tailMap(steadyFrom).values()).allMatch(delayMs -> delayMs < 300);
    }

    private void offer(int perSecond, int forMs) {
        for (long ms = 0; ms < forMs; ms++) {
            for (long due = ms * perSecond / 1000; due < (ms + 1) * perSecond / 1000; due++) {
                int producer = sent % PRODUCERS;
                ProducerNumber number = new ProducerNumber("p" + producer, sent++ / PRODUCERS);
                long dueAt = world.wallMs();
                cluster.send(
                        producer % 3,
                        new Ingest(CountingCluster.streamName(0), format, body, number, client),
                        ROWS,
                        dueAt,
                        error -> {
                            if (error == null) {
                                acksMs.add(world.wallMs() - dueAt);
                            } else {
                                errors.add(error);
                            }
                        });
            }
            world.runFor(1);
        }
    }

    private static Bytes noise(int rows) {
        SplittableRandom random = new SplittableRandom(1);
        RowsWriter writer = new RowsWriter(List.of(ColumnType.BIGINT));
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, random.nextLong());
            writer.endRow();
        }
        return writer.finish().bytes();
    }
}
