package dev.millrace.records;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What makes a request count once, beyond its producer's number. The sequencer judges it, for the request's stream. */
public sealed interface Condition
        permits Condition.Unseen,
                Condition.Move,
                Condition.Ask,
                Condition.Points,
                Condition.Derived,
                Condition.RespeltPoints,
                Condition.AskNext,
                Condition.Stated,
                Condition.SeriesPoints,
                Condition.After,
                Condition.Lost,
                Condition.StampedPoints,
                Condition.WeaklyMarked {
    /**
     * The rows are left out if the stream has lately taken a request with this 128-bit fingerprint. The sequence number
     * is ignored. The logs of release 0.1.0 hold these, and it is what remains of {@link Points} once they are old.
     */
    record Unseen(long high, long low) implements Condition {}

    /**
     * The rows are taken, and the source's position becomes {@code to}, only if that is now {@code from}. Otherwise the
     * request fails with {@link ErrorCode#POSITION_MOVED}. A position is any text, is empty at first, and is kept for as
     * long as the stream is.
     */
    record Move(String source, String from, String to) implements Condition {}

    /**
     * The request states its source's progress, if it is taken.
     *
     * @param isNumbered false if it has no rows and its sender gave no sequence number, which is then ignored
     */
    record Stated(SentThrough through, @Nullable Move move, boolean isNumbered) implements Condition {}

    /**
     * The rows are taken only if the producer's request with this lower number is in the log, or is too old ever to enter it. Otherwise the
     * request fails with {@link ErrorCode#OUT_OF_ORDER}. It may also move a position and state progress.
     */
    record After(
            long sequence, @Nullable Move move, @Nullable SentThrough through) implements Condition {
        public static final String HEADER = "Producer-After";

        /** What is left to judge of a request that is in order. */
        public @Nullable Condition rest() {
            return through == null ? move : new Stated(through, move, true);
        }
    }

    /** Takes no rows. A source has lost some that it would have sent since this time, by the cluster's clock. Only from level 8. */
    record Lost(long since) implements Condition {}

    /** Takes no rows. The acknowledgment gives the source's position. */
    record Ask(String source) implements Condition {}

    /** Takes no rows. In place of a position, the acknowledgment gives the least name after this that has one. It is empty if none has. */
    record AskNext(String after) implements Condition {}

    /**
     * Each row is left out if the stream has lately taken one with its fingerprint. It is for senders that have no numbers,
     * so the sequence number is ignored. The acknowledgment counts the rows that were taken.
     *
     * @param fingerprints two longs for each row, in order
     */
    record Points(Bytes fingerprints) implements Condition {
        public static final int BYTES_EACH = 2 * Long.BYTES;

        public int count() {
            return fingerprints.length() / BYTES_EACH;
        }

        public ByteBuffer asBuffer() {
            return fingerprints.asBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        }

        /** Stands for all these points together, in any order. */
        public Unseen summed() {
            long high = 0;
            long low = 0;
            for (ByteReader in = new ByteReader(fingerprints); in.remaining() > 0; ) {
                high += in.getLong();
                low += in.getLong();
            }
            return new Unseen(high, low);
        }
    }

    /** As {@link Points}, in the logs of release 0.3.0. Release 0.2.0 knew each point as it was written, so a row that it took by that name is left out too. */
    record RespeltPoints(Points points, Points asWritten) implements Condition {}

    /**
     * Lines of line protocol, of which the stream takes one row for each series and stamp. Of a row that is left out, each line that is
     * no known repeat is named in the acknowledgment. The sequence number is ignored.
     *
     * @param asWritten the lines as release 0.2.0 knew them, if that differs
     * @param places for each line a long, and then a signed number: its stamp in nanoseconds less that of the line before. The long is
     *     a hash of its series. If the stamp is {@link #UNSTAMPED}, it serves only {@code checksUnstamped}, as a hash of the whole line, and that of the series comes third.
     *     After them all may come the columns that each line has fields for. They are the number of an earlier set, or the next number and then a
     *     new set's bits as bytes. A release before 0.7.0 neither writes nor reads those
     * @param joined the lines that continue the row of the line before, in order
     * @param checksUnstamped whether to refuse a line with no stamp that came before. Only releases 0.4.0 and 0.5.0 ask for that
     */
    record SeriesPoints(Points lines, @Nullable Points asWritten, Bytes places, int[] joined, boolean checksUnstamped)
            implements Condition {
        public static final long UNSTAMPED = Long.MIN_VALUE;

        /** A hash of both. Voters store it. */
        public static long pointOf(long series, long stamp) {
            return series + scattered(stamp);
        }

        public static long seriesOf(long point, long stamp) {
            return point - scattered(stamp);
        }

        private static long scattered(long stamp) {
            long product = stamp * 0x9E3779B97F4A7C15L;
            return product ^ (product >>> Integer.SIZE);
        }

        /** For a request whose number is {@linkplain ProducerNumber#forPoints its writer's}. The digest follows all else in the places. */
        public SeriesPoints withBodyDigest(long digest) {
            Bytes longer = new ByteWriter().putRaw(places).putLong(digest).view();
            return new SeriesPoints(lines, asWritten, longer, joined, checksUnstamped);
        }

        /** Only for such a request. */
        public long bodyDigest() {
            return new ByteReader(places.slice(places.length() - Long.BYTES, Long.BYTES)).getLong();
        }

        public int rowCount() {
            return lines.count() - joined.length;
        }

        public int bytes() {
            return lines.fingerprints().length() * (asWritten == null ? 1 : 2) + places.length();
        }
    }

    /**
     * The same, where the watermark follows the data. A row that is left out must not move that. Only from level 8.
     *
     * @param stamps each row's measured time, which need not be its line's timestamp. It is negative for NULL
     */
    record StampedPoints(SeriesPoints points, long[] stamps) implements Condition {}

    /**
     * The only way into a derived stream. As with a {@link Move}, the rows are taken only if the stream is at {@code from}.
     *
     * @param marks for the windows among them that had a gap
     * @param failure why the stream ends here, if it does
     */
    record Derived(
            int streamId,
            Place from,
            Place to,
            List<Mark> marks,
            @Nullable String failure) implements Condition {
        /** After every window that ends by {@code through}, and so many rows of the one that ends just after it. */
        public record Place(long through, int rows) {}

        /** The rows stamped in {@code [from, to)} may be wrong or missing, and if so, whether that is by an accepted loss. */
        public record Mark(long from, long to, boolean lost) {}
    }

    /** A piece with further marks, which hold no alarm back. Only from level 9. */
    record WeaklyMarked(Derived piece, List<Derived.Mark> marks) implements Condition {}
}
