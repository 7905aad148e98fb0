package dev.millrace.cluster.routing;

import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** A client's request, unread. */
public record Ingest(
        String stream,
        RecordFormat format,
        Bytes body,
        @Nullable ProducerNumber number) {}
