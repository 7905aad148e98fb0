package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.DataFolder;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.world.FakeDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Results cannot fill a disk, and there is a way out when something else has. */
final class FullDiskTest {
    private static final long MIB = 1 << 20;
    private static final String WORDY =
            "CREATE QUERY wordy AS SELECT id FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '10' MINUTE) GROUP BY window_end, id";

    /** The reserve is half of this memory. */
    private final Scene scene = new Scene(
            new Shape(3, 0, 1, 8 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET), "SELECT id FROM s WHERE id < 1000");

    private final List<Long> sent = new ArrayList<>();

    @Test
    void theCostliestQueryStopsBeforeAnyRecordIsRefusedAndAPurgeFreesItsRoom() {
        forEachDisk(disk -> disk.setCapacityBytes(disk.usedBytes() + 12 * MIB));
        List<NodeApi> nodes = nodes();
        startWordy();
        scene.subscribe(1);
        sendFor(30);

        assertThat(status().stoppedQueries()).singleElement().satisfies(stopped -> {
            assertThat(stopped.query()).isEqualTo("wordy");
            assertThat(stopped.reason()).contains("disk");
        });
        assertThat(resultBytes()).allMatch(bytes -> bytes > 2 * MIB);

        scene.sql(0, "PURGE QUERY wordy");
        sendFor(6);
        assertThat(resultBytes()).allMatch(bytes -> bytes < MIB / 4);
        assertThatThrownBy(() -> scene.subscribe(2, "wordy")).rootCause().hasMessageContaining("PURGE");
        assertThat(scene.results()).isEqualTo(sent);
        assertThat(nodes()).isEqualTo(nodes);
    }

    @Test
    void aPurgeKeepsOtherQueriesAndLaterWindowsThroughAPowerCut() {
        scene.sql(0, "CREATE QUERY twin AS SELECT id FROM s WHERE id < 1000");
        sendFor(12);
        scene.sql(0, "PURGE QUERY twin");
        long purgedBy = status().time();
        scene.fleet.hosts().forEach(host -> host.machine().cutPowerMidWrite());
        scene.world.runFor(2_000);
        scene.awaitReady();
        sendFor(12);

        assertThatThrownBy(() -> scene.subscribe(2, "twin")).rootCause().hasMessageContaining("PURGE");
        scene.subscribe(0);
        scene.world.runFor(500);
        assertThat(scene.results()).isEqualTo(sent);
        scene.lines.clear();
        scene.subscribe(0, "twin", purgedBy);
        scene.world.runFor(500);
        assertThat(scene.results()).isEqualTo(sent.subList(12, 24));
    }

    @Test
    void whenSomethingElseFillsTheDisksResultsWaitAndStatementsWork() {
        List<NodeApi> nodes = nodes();
        startWordy();
        sendFor(15);
        scene.sql(0, "DROP QUERY wordy");
        scene.world.runFor(12_000);
        forEachDisk(disk -> disk.setCapacityBytes(disk.usedBytes() + MIB / 2));
        scene.world.runFor(6_000);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("results wait"));
        assertThatThrownBy(() -> scene.await(scene.ingest(0, 1, 1))).hasCauseInstanceOf(MillraceException.class);

        scene.sql(0, "PURGE QUERY wordy");
        scene.world.runFor(3_000);
        sendFor(3);
        scene.subscribe(2);
        scene.world.runFor(500);
        assertThat(scene.results()).isEqualTo(sent);
        assertThat(nodes()).isEqualTo(nodes);
    }

    @Test
    void aStartOnAFullDiskFreesWhatAFailedSaveLeftAndTheBallast() {
        sendFor(12);
        Host host = scene.fleet.hosts().get(0);
        FakeDisk fake = host.machine().disk();
        String segment = fake.paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .findFirst()
                .orElseThrow();
        host.hold();
        host.machine().kill();
        Disk disk = host.machine().start().disk();
        DataFolder.prepare(disk);
        long usedBytes = fake.usedBytes();
        try (Disk.File file = disk.open(segment)) {
            file.append(Bytes.of(new byte[1000]));
        }
        fake.setCapacityBytes(fake.usedBytes());

        DataFolder.prepare(disk);
        assertThat(fake.usedBytes()).isEqualTo(usedBytes - 4 * MIB);
    }

    /** It gives about 400 kB a second. */
    private void startWordy() {
        scene.sql(0, WORDY);
        RowsWriter writer = new RowsWriter(Row.TYPES);
        for (long id = 0; id < 8_000; id++) {
            writer.putLong(0, Long.MAX_VALUE / 2 + id);
            writer.endRow();
        }
        scene.await(
                scene.node(0).ingest("s", RecordFormat.BINARY, writer.finish().bytes(), null));
    }

    private void sendFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            scene.await(scene.ingest(second % 3, sent.size(), 1));
            sent.add((long) sent.size());
            scene.world.runFor(1_000);
        }
    }

    private List<Long> resultBytes() {
        return status().nodes().stream()
                .flatMap(node -> node.disk().uses().stream())
                .filter(folder -> folder.use().equals("results"))
                .map(Accounts.Folder::usedBytes)
                .toList();
    }

    private List<NodeApi> nodes() {
        return List.of(scene.node(0), scene.node(1), scene.node(2));
    }

    private void forEachDisk(Consumer<FakeDisk> action) {
        scene.fleet.hosts().forEach(host -> action.accept(host.machine().disk()));
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
