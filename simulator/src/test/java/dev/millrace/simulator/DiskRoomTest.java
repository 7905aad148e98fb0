package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are refused only while too few disks have room, and a dropped stream gives its room back. */
final class DiskRoomTest {
    private static final long MIB = 1 << 20;
    private static final String YEAR = "365 days";
    private static final String MEGABYTE = IntStream.range(0, 1000)
            .mapToObj(n -> n + "x".repeat(1000) + "\n")
            .collect(Collectors.joining("", "pad\n", ""));

    private final Scene scene =
            new Scene(new Shape(4, 0, 1, 64 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET), "SELECT id FROM s");

    @Test
    void oneFullDiskRefusesNoProducerAtAnyNode() {
        create("r", YEAR);
        for (int full = 0; full < 4; full++) {
            FakeDisk disk = scene.machine(full).disk();
            disk.setCapacityBytes(disk.usedBytes() + 20 * MIB);
            scene.world.runFor(12_000);
            assertThat(status().problems()).anyMatch(problem -> problem.contains("its disk is nearly full"));
            for (int sequence = 0; sequence < 30; sequence++) {
                for (int node = 0; node < 4; node++) {
                    ProducerNumber number = new ProducerNumber("gateway-" + full + node, sequence);
                    assertThat(ingest(node, "r", "pad\nx\n", number).firstOffset())
                            .isEqualTo((full * 30L + sequence) * 4 + node);
                }
                scene.world.runFor(300);
            }
            disk.setCapacityBytes(Long.MAX_VALUE);
        }
    }

    @Test
    void aDroppedStreamsRecordsGoWithoutWaitingForItsRetention() {
        create("r", YEAR);
        create("other", "100 days");
        fill("r");
        fill("other");
        long before = batchBytes();

        scene.sql(0, "DROP STREAM r");
        create("r", YEAR);
        scene.world.runFor(60_000);
        ingest(0, "r", "pad\nx\n", null);
        scene.world.runFor(60_000);

        assertThat(batchBytes()).isBetween(before * 45 / 100, before * 55 / 100);
        scene.machine(1).kill();
        scene.machine(1).disk().wipe();
        scene.world.runFor(30_000);
        assertThat(status().problems()).isEmpty();
        assertThat(status().ready()).isTrue();
        assertThat(scene.await(scene.node(1).read(scene.await(scene.node(1).stream("r")), 0))
                        .nextOffset())
                .isEqualTo(1);
    }

    @Test
    void soDoThoseThatShareFilesWithAnotherStreams() {
        create("r", YEAR);
        create("other", YEAR);
        fill("r");
        long before = batchBytes();

        scene.sql(0, "DROP STREAM r");
        scene.world.runFor(120_000);

        assertThat(batchBytes()).isLessThan(before / 10);
    }

    @Test
    @KnownBug(value = "XL1", shows = "the bytes of records after the drop")
    void soDoTheyOnDisksThatSomethingElseHasFilled() {
        create("other", YEAR);
        create("r", YEAR);
        for (int round = 0; round < 20; round++) {
            ingest(0, round % 2 == 0 ? "r" : "other", MEGABYTE, null);
        }
        scene.world.runFor(30_000);
        long before = batchBytes();
        for (int node = 0; node < 4; node++) {
            FakeDisk disk = scene.machine(node).disk();
            disk.setCapacityBytes(disk.usedBytes() + 10 * MIB);
        }
        scene.world.runFor(12_000);

        scene.sql(0, "DROP STREAM r");
        scene.world.runFor(120_000);

        assertThat(batchBytes()).as("the bytes of records after the drop").isLessThan(before * 3 / 4);
    }

    /** The power fails at several moments while the files are written again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 6})
    void theOtherStreamKeepsEveryRecordOnEveryDisk(int writesBeforePowerCut) {
        create("other", YEAR);
        create("r", YEAR);
        for (int round = 0; round < 3; round++) {
            ingest(0, "other", MEGABYTE, null);
            ingest(0, "r", MEGABYTE, null);
        }
        scene.world.runFor(30_000);
        long before = batchBytes();

        scene.sql(0, "DROP STREAM r");
        for (int write = 0; write < writesBeforePowerCut; write++) {
            long bytes = batchBytes();
            assertThat(scene.world.runUntil(() -> batchBytes() != bytes, 10_000) || write > 0)
                    .isTrue();
        }
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.world.runFor(30_000);
        assertThat(batchBytes()).isBetween(before * 45 / 100, before * 55 / 100);

        scene.machine(0).kill();
        scene.machine(0).disk().wipe();
        scene.world.runFor(30_000);
        assertThat(status().problems()).isEmpty();
        StreamInfo other = scene.await(scene.node(0).stream("other"));
        long offset = 0;
        for (int page = 0; page < 10; page++) {
            offset = scene.await(scene.node(0).read(other, offset)).nextOffset();
        }
        assertThat(offset).isEqualTo(3 * (MEGABYTE.lines().count() - 1));
    }

    @Test
    void noSyncWaitsForMoreThanAPieceOfThatWork() {
        create("other", YEAR);
        create("r", YEAR);
        for (int round = 0; round < 20; round++) {
            ingest(0, round % 2 == 0 ? "r" : "other", MEGABYTE, null);
        }
        scene.world.runFor(30_000);
        FakeDisk disk = scene.machine(0).disk();
        long before = disk.usedBytes("batches/");

        scene.sql(0, "DROP STREAM r");
        long[] last = {before};
        List<Long> growths = new ArrayList<>();
        scene.world.runUntil(
                () -> {
                    long bytes = disk.usedBytes("batches/");
                    growths.add(bytes - last[0]);
                    last[0] = bytes;
                    return bytes < before * 3 / 4;
                },
                10_000);

        assertThat(last[0]).isLessThan(before * 3 / 4);
        assertThat(Collections.max(growths)).isLessThan(3L * MIB);
        assertThat(growths).filteredOn(bytes -> bytes > MIB / 2).hasSizeGreaterThan(5);
    }

    private void create(String stream, String retention) {
        scene.sql(0, "CREATE STREAM " + stream + " (pad VARCHAR) WITH (retention = '" + retention + "')");
    }

    private void fill(String stream) {
        IntStream.range(0, 3).forEach(unused -> ingest(0, stream, MEGABYTE, null));
        scene.world.runFor(30_000);
    }

    private Ack ingest(int node, String stream, String csv, @Nullable ProducerNumber number) {
        return scene.await(scene.node(node)
                .ingest(stream, RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), number));
    }

    private long batchBytes() {
        return scene.fleet.hosts().stream()
                .mapToLong(host -> host.machine().disk().usedBytes("batches/"))
                .sum();
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
