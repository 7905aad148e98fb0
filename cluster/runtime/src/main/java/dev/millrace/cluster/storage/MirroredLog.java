package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * A {@link RecordLog} that holds each record twice, so that damage to one costs nothing. Both are in one segment and
 * share its sync. Calls block, one at a time.
 *
 * <pre>record = serial number (8 bytes) | content</pre>
 */
public final class MirroredLog implements AutoCloseable {
    private static final long NONE = -1;

    private final RecordLog log;
    private long lastSerial = NONE;
    private boolean intact = true;

    /** Opens the log, and gives the visitor each record once, with its segment. */
    public MirroredLog(Disk disk, String folder, int version, ObjIntConsumer<Bytes> visitor) {
        // Damage to the last record looks like a torn write, and its twin must be kept either way.
        log = new RecordLog(disk, folder, version, true);
        for (int segment : log.segments()) {
            long serialBefore = lastSerial;
            boolean undamaged = log.scan(segment, (position, record) -> {
                replay(position, record, visitor);
                return true;
            });
            intact &= undamaged || lastSerial != serialBefore;
        }
    }

    /** False if, when it was opened, both copies of some record were damaged. */
    public boolean wasIntact() {
        return intact;
    }

    /** Durable when it returns. */
    public void append(Bytes content) {
        Bytes serial = new ByteWriter(Long.BYTES).putLong(++lastSerial).view();
        log.appendAtSync(serial, content);
        log.append(serial, content);
        log.sync();
    }

    public void roll() {
        log.roll();
    }

    public int activeSegment() {
        return log.activeSegment();
    }

    /** Deletes the oldest segments, as far as they are unwanted. The active one stays. */
    public void deleteWhile(IntPredicate isUnwanted) {
        log.segments().stream()
                .takeWhile(segment -> segment != log.activeSegment() && isUnwanted.test(segment))
                .forEach(log::delete);
    }

    @Override
    public void close() {
        log.close();
    }

    private void replay(long position, Bytes record, ObjIntConsumer<Bytes> visitor) {
        ByteReader in = new ByteReader(record);
        long serial = in.getLong();
        if (serial == lastSerial) {
            return;
        }
        // Before the oldest record there is room for its twin, and nothing else.
        intact &= lastSerial == NONE
                ? RecordLog.offsetOf(position) <= RecordHeader.BYTES + record.length()
                : serial == lastSerial + 1;
        lastSerial = serial;
        visitor.accept(in.getRaw(in.remaining()), RecordLog.segmentOf(position));
    }
}
