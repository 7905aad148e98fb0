package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/** Rows that a sequence has made, and that wait for its next line. */
final class HeldRows {
    private ByteWriter rows = new ByteWriter(0);
    private boolean isInDoubt;
    private long end = Alarm.NEVER;

    /** Of the line that they wait for, or {@link Alarm#NEVER} if there are none. */
    long end() {
        return end;
    }

    long retainedBytes() {
        return rows.view().array().length;
    }

    void add(Bytes row, boolean hasMark, long lineEnd) {
        rows.putBytes(row);
        isInDoubt |= hasMark;
        end = lineEnd;
    }

    /** Adds them to the line that ends here, if that is the one. */
    void release(Changes line, long lineEnd) {
        if (end <= lineEnd) {
            for (ByteReader in = new ByteReader(rows.view()); in.remaining() > 0; ) {
                line.addAgain(in.getBytes());
            }
            if (isInDoubt) {
                line.markGap();
            }
            rows = new ByteWriter(0);
            isInDoubt = false;
            end = Alarm.NEVER;
        }
    }

    void write(ByteWriter out) {
        out.putUnsigned(end).putByte(isInDoubt ? 1 : 0).putBytes(rows.view());
    }

    void read(ByteReader in) {
        end = in.getUnsigned();
        isInDoubt = in.getByte() != 0;
        rows = new ByteWriter(0).putRaw(in.getBytes());
    }
}
