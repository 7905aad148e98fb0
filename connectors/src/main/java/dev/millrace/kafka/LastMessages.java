package dev.millrace.kafka;

import dev.millrace.connector.Source;
import dev.millrace.records.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores the last message that was read of each partition, for a {@link RestoreWatch}.
 *
 * <pre>position = offset " " checksum</pre>
 */
final class LastMessages {
    private static final Pattern NOTE = Pattern.compile("(\\d{1,18}) (\\p{XDigit}{1,16})");

    /** What tells a message from any other. */
    record Print(long offset, long checksum) {
        static Print of(Message message) {
            return new Print(message.offset(), message.checksum());
        }
    }

    private final Source.Destination stream;
    private final String topic;
    private final List<Source> partitions = new ArrayList<>();

    /** @param topic the name of its position */
    LastMessages(Source.Destination stream, String topic) {
        this.stream = stream;
        this.topic = topic;
    }

    void load(int partitionCount) {
        while (partitions.size() < partitionCount) {
            partitions.add(new Source(stream, topic + ":" + partitions.size() + ":last"));
        }
        Brokers.awaitAll(partitions.stream().map(Source::load).toList());
    }

    CompletableFuture<Ack> note(Message message) {
        String text = message.offset() + " " + Long.toHexString(message.checksum());
        return partitions.get(message.partition()).move(Source.NO_ROWS, text);
    }

    CompletableFuture<Ack> forget(int partition) {
        return partitions.get(partition).move(Source.NO_ROWS, "");
    }

    Optional<Print> of(int partition) {
        Matcher note = NOTE.matcher(partitions.get(partition).position());
        return note.matches()
                ? Optional.of(new Print(Long.parseLong(note.group(1)), Long.parseUnsignedLong(note.group(2), 16)))
                : Optional.empty();
    }
}
