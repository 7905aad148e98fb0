package dev.millrace.cluster.routing;

import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A client's request, unread.
 *
 * @param client the address that it came from, with no port, or empty if that is not known
 */
public record Ingest(
        String stream,
        RecordFormat format,
        Bytes body,
        @Nullable ProducerNumber number,
        String client) {
    public Ingest(String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number) {
        this(stream, format, body, number, "");
    }

    /** A producer with no id goes by its address. */
    long sender() {
        return ProducerNumber.hashOf(number != null && number.goesByNumber() ? number.producerId() : client);
    }
}
