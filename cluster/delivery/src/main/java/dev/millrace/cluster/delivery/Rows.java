package dev.millrace.cluster.delivery;

import dev.millrace.records.Invariants;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import org.jspecify.annotations.Nullable;

/** Gives whole rows of {@link ResultValues}, from pieces that may be cut anywhere. */
public final class Rows {
    private final int width;
    private Bytes unread;
    private long bytesToCome;

    public Rows(int width, Bytes first, long bytesToCome) {
        this.width = width;
        unread = first;
        this.bytesToCome = bytesToCome;
    }

    public void add(Bytes piece) {
        bytesToCome -= piece.length();
        unread = unread.length() == 0
                ? piece
                : new ByteWriter(unread.length() + piece.length())
                        .putRaw(unread)
                        .putRaw(piece)
                        .view();
    }

    public boolean areSpent() {
        return bytesToCome == 0 && unread.length() == 0;
    }

    public int heldBytes() {
        return unread.length();
    }

    /** Null at the end, or if it needs the next piece. */
    public @Nullable Bytes next() {
        if (unread.length() == 0) {
            return null;
        }
        ByteReader in = new ByteReader(unread);
        try {
            for (int column = 0; column < width; column++) {
                ResultValues.skip(in);
            }
        } catch (MalformedBytesException cutShort) {
            Invariants.check(bytesToCome > 0, "a window ends with a whole row");
            return null;
        }
        Bytes row = unread.slice(0, unread.length() - in.remaining());
        unread = unread.slice(row.length(), in.remaining());
        return row;
    }
}
