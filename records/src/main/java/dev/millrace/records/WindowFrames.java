package dev.millrace.records;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The compact form of a subscription, which spares both ends the text of numbers. It is NDJSON, but for two kinds of frame that stand
 * between its lines. No line begins with a frame's kind.
 *
 * <pre>
 * frame  = kind (1 byte) | the body's length (4 bytes) | body
 * query  = name | count of columns | their names
 * window = query | flags | end | end - start | count of rows | {@link ResultValues}
 * </pre>
 *
 * A window names its query by the position of that query's frame among those of the reply.
 */
public final class WindowFrames {
    public static final String MEDIA_TYPE = "application/x-millrace-results";
    public static final int QUERY = 1;
    public static final int WINDOW = 2;
    public static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** A larger window is sent as a line. */
    public static final long MOST_ROWS_BYTES = 1 << 30;

    private static final int PARTIAL = 1;
    private static final int GAP = 2;

    public record Query(String name, List<String> columns) {
        public static Query read(ByteReader body) {
            String name = body.getText();
            return new Query(
                    name, Stream.generate(body::getText).limit(body.getCount()).toList());
        }

        public void write(ByteWriter out) {
            int start = begin(QUERY, out);
            out.putText(name).putUnsigned(columns.size());
            columns.forEach(out::putText);
            finish(start, 0, out);
        }
    }

    /** All of a window's frame but its rows. */
    public record Head(int query, long start, long end, boolean partial, boolean gap, int rowCount) {
        public static Head read(ByteReader body) {
            int query = (int) body.getUnsigned();
            int flags = body.getByte();
            long end = body.getLong();
            return new Head(
                    query, end - body.getUnsigned(), end, (flags & PARTIAL) != 0, (flags & GAP) != 0, body.getCount());
        }

        public void write(int rowsBytes, ByteWriter out) {
            int begunAt = begin(WINDOW, out);
            out.putUnsigned(query)
                    .putByte((partial ? PARTIAL : 0) | (gap ? GAP : 0))
                    .putLong(end)
                    .putUnsigned(end - start)
                    .putUnsigned(rowCount);
            finish(begunAt, rowsBytes, out);
        }
    }

    private WindowFrames() {}

    public static boolean isKind(byte first) {
        return first == QUERY || first == WINDOW;
    }

    /** Of the frame whose header is at this place, with that header. */
    public static int lengthAt(byte[] array, int place) {
        int length = HEADER_BYTES + new ByteReader(new Bytes(array, place + 1, Integer.BYTES)).getInt();
        if (length < HEADER_BYTES || length > MOST_ROWS_BYTES + 64) {
            throw new MalformedBytesException("a frame has an impossible length");
        }
        return length;
    }

    private static int begin(int kind, ByteWriter out) {
        return out.putByte(kind).putInt(0).size();
    }

    private static void finish(int bodyStart, int bytesToCome, ByteWriter out) {
        out.view()
                .slice(bodyStart - Integer.BYTES, Integer.BYTES)
                .asBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size() - bodyStart + bytesToCome);
    }
}
