package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.records.ProducerNumber;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whether several producers write to a stream at once. A lone one's watermark waits for its requests by itself.
 *
 * @param last the producer of the last request. Those with no id go by their node
 * @param sharedAt when there was last a sign of several, or 0
 * @param movedAt when the watermark last moved outside a hold, or 0
 */
public record Sharing(int streamId, int last, long sharedAt, long movedAt) {
    Sharing movedAt(long time) {
        return new Sharing(streamId, last, sharedAt, time);
    }

    /** With a request, which is older if all its stamps are before the stream's newest. */
    Sharing and(@Nullable ProducerNumber number, boolean hashesAsSender, int node, boolean isOlder, long time) {
        boolean isNamed = number != null && number.goesByNumber();
        int producer = !isNamed
                ? node
                : hashesAsSender
                        ? Long.hashCode(Sender.producerOf(number))
                        : Objects.requireNonNull(number).producerId().hashCode();
        // A producer's first request may simply follow another's last.
        boolean isSign = isNamed
                ? producer != last && Objects.requireNonNull(number).sequence() > 0
                : producer != last || isOlder;
        return new Sharing(streamId, producer, isSign ? time : sharedAt, movedAt);
    }
}
