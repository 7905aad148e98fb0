package dev.millrace.cluster.routing;

import dev.millrace.cluster.admission.Client;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** A client's request, unread. */
public record Ingest(
        String stream,
        RecordFormat format,
        Bytes body,
        @Nullable ProducerNumber number,
        Client client) {
    public Ingest(String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number) {
        this(stream, format, body, number, Client.UNKNOWN);
    }

    /** A producer with no id goes by its address. */
    long sender() {
        return ProducerNumber.hashOf(number != null && number.goesByNumber() ? number.producerId() : client.address());
    }
}
