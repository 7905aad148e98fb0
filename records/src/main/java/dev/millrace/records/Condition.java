package dev.millrace.records;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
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
                Condition.Stated {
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

    /** As {@link Points}. Release 0.2.0 knew each point as it was written, so a row that it took by that name is left out too. */
    record RespeltPoints(Points points, Points asWritten) implements Condition {}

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
}
