package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.routing.Ingest;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Three streams, one of each priority, enter at a node that can parse 250 large bodies a second. */
class PriorityTest {
    private static final int ROWS = 2100;
    private static final Bytes LARGE = CountingCluster.body(RecordFormat.NDJSON, ROWS);
    private static final Bytes TRIP = CountingCluster.body(RecordFormat.NDJSON, 1);
    private static final List<Priority> STREAMS = List.of(Priority.values());

    private final CountingCluster cluster = new CountingCluster(1, 5, "local", STREAMS, 1);
    private final Map<Priority, Integer> accepted = new EnumMap<>(Priority.class);
    private final Map<Priority, Integer> refused = new EnumMap<>(Priority.class);
    private long sequence;

    PriorityTest() {
        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(300));
        cluster.machine(1).setCpuTaskMicros(100);
        cluster.setTasksPerParse(1, 40);
    }

    @Test
    void routineReadsWaitWhileEverythingElseGetsThrough() {
        offer(Map.of(Priority.LOW, 2, Priority.NORMAL, 20));

        assertThat(refused).containsOnlyKeys(Priority.LOW);
        assertThat(refused.get(Priority.LOW)).isGreaterThan(accepted.get(Priority.LOW));
        assertThat(accepted.get(Priority.LOW)).isGreaterThan(100);
        assertThat(cluster.delaysMs().values().stream().skip(5)).allMatch(delayMs -> delayMs < 300);
    }

    @Test
    void aLightStreamOfLowPriorityYieldsToAFloodOfNormalPriority() {
        offer(Map.of(Priority.LOW, 100, Priority.NORMAL, 2));

        assertThat(refused).containsOnlyKeys(Priority.LOW, Priority.NORMAL);
        assertThat(accepted.getOrDefault(Priority.LOW, 0)).isLessThan(refused.get(Priority.LOW) / 10);
    }

    @Test
    void aFloodOfHighPriorityIsRefusedTooAndLetsTheTripsPass() {
        offer(Map.of(Priority.HIGH, 2, Priority.NORMAL, 50));

        assertThat(refused.get(Priority.HIGH)).isPositive();
        assertThat(accepted.getOrDefault(Priority.NORMAL, 0)).isLessThan(refused.get(Priority.NORMAL));
    }

    @Test
    void tripsAreTakenWhileEveryQueryIsFarBehind() {
        List<MillraceException> errors = new ArrayList<>();
        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(5_000_000));
        for (int turn = 0; turn < 150; turn++) {
            send(
                    Priority.NORMAL,
                    "collector",
                    TRIP,
                    1,
                    error -> (error == null ? accepted : refused).merge(Priority.NORMAL, 1, Integer::sum));
            send(Priority.HIGH, "relay", TRIP, 1, errors::add);
            cluster.world().runFor(20);
        }
        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(20));
        cluster.settleAndCheck();

        assertThat(refused).containsKey(Priority.NORMAL);
        assertThat(errors).hasSize(150).containsOnlyNulls();
    }

    @Test
    void nothingIsRefusedWhileThereIsRoom() {
        offer(Map.of(Priority.LOW, 20, Priority.NORMAL, 50));

        assertThat(refused).isEmpty();
    }

    /** For six seconds, sends a large body to each stream with this gap in ms, and a trip every 20 ms that must be taken. */
    private void offer(Map<Priority, Integer> gapsMs) {
        List<MillraceException> tripErrors = new ArrayList<>();
        for (int ms = 0; ms < 6000; ms++) {
            for (Priority priority : STREAMS) {
                if (gapsMs.containsKey(priority) && ms % gapsMs.get(priority) == 0) {
                    send(
                            priority,
                            "collector",
                            LARGE,
                            ROWS,
                            error -> (error == null ? accepted : refused).merge(priority, 1, Integer::sum));
                }
            }
            if (ms % 20 == 0) {
                send(Priority.HIGH, "relay", TRIP, 1, tripErrors::add);
            }
            cluster.world().runFor(1);
        }
        cluster.settleAndCheck();
        assertThat(tripErrors).hasSize(300).containsOnlyNulls();
    }

    private void send(Priority priority, String producer, Bytes body, int rows, Consumer<MillraceException> then) {
        String stream = CountingCluster.streamName(STREAMS.indexOf(priority));
        ProducerNumber number = new ProducerNumber(producer + priority, sequence++);
        cluster.send(
                1,
                new Ingest(stream, RecordFormat.NDJSON, body, number),
                rows,
                cluster.world().wallMs(),
                then);
    }
}
