package dev.millrace.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirroredLogTest {
    private static final int COPY_BYTES = RecordHeader.BYTES + Long.BYTES + Integer.BYTES;
    private static final int RECORDS_PER_SEGMENT = 3;

    @Test
    void onlyDamageToBothCopiesOfARecordLosesIt() {
        // The very last copy is left alone, since the loss of the last record cannot be told from a torn write.
        int copies = 2 * 2 * RECORDS_PER_SEGMENT - 1;
        for (int one = 0; one < copies; one++) {
            for (int other = one + 1; other < copies; other++) {
                Disk disk = diskWithSixRecords();
                damage(disk, one);
                damage(disk, other);
                List<Integer> read = new ArrayList<>();

                MirroredLog log = new MirroredLog(
                        disk, "log", 1, (content, segment) -> read.add(new ByteReader(content).getInt()));

                assertThat(log.wasIntact()).as("copies %d and %d", one, other).isEqualTo(one / 2 != other / 2);
                assertThat(read.equals(List.of(0, 1, 2, 3, 4, 5))).isEqualTo(log.wasIntact());
            }
        }
    }

    private static Disk diskWithSixRecords() {
        Disk disk = new World(1).machine("n").start().disk();
        try (MirroredLog log = new MirroredLog(disk, "log", 1, (content, segment) -> {})) {
            for (int record = 0; record < 2 * RECORDS_PER_SEGMENT; record++) {
                if (record == RECORDS_PER_SEGMENT) {
                    log.roll();
                }
                log.append(new ByteWriter().putInt(record).view());
            }
        }
        return disk;
    }

    private static void damage(Disk disk, int copy) {
        int copiesPerSegment = 2 * RECORDS_PER_SEGMENT;
        try (Disk.File file = disk.open("log/" + disk.list("log").get(copy / copiesPerSegment))) {
            byte[] bytes = file.read(0, (int) file.size());
            bytes[copy % copiesPerSegment * COPY_BYTES + COPY_BYTES - 1] ^= 1;
            file.truncate(0);
            file.append(Bytes.of(bytes));
        }
    }
}
