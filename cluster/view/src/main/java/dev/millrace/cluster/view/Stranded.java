package dev.millrace.cluster.view;

import dev.millrace.records.ProducerNumber;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The rows that may still be waiting for a member that watermarks no longer wait for.
 *
 * @param anyStreamUntil until this time they may be any stream's, since requests can wait in its sockets unseen
 * @param senders those that used it, and have been seen at no other node
 */
public record Stranded(int memberId, long anyStreamUntil, List<Sender> senders) {
    /** A producer goes by the hash of its id. Release 0.3.0 stored one of 32 bits in the same bytes, which matches no later one. */
    public record Sender(int streamId, long producer) {
        /** Stands for any number of producers that cannot be told apart. */
        public static final long UNNAMED = 0;

        public static long producerOf(@Nullable ProducerNumber number) {
            return number == null || !number.goesByNumber() ? UNNAMED : ProducerNumber.hashOf(number.producerId());
        }

        /** Only for the reports of a node that has yet to be admitted, and so cannot tell which stream a name means. */
        public static Sender ofName(String streamName) {
            return new Sender(-1, ProducerNumber.hashOf(streamName.toLowerCase(Locale.ROOT)));
        }

        public boolean isOfNameOnly() {
            return streamId < 0;
        }

        public static Sender anyOf(int streamId) {
            return new Sender(streamId, UNNAMED);
        }
    }

    public boolean isOverAt(long time) {
        return time > anyStreamUntil && senders.isEmpty();
    }
}
