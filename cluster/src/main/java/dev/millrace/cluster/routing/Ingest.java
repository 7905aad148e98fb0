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
        @Nullable ProducerNumber number) {
    /** Binary records are small and cost mostly their fold. Text is bulky, and costs mostly its parsing. */
    private static final int BINARY_BYTES_PER_ROW_OF_WORK = 6;

    private static final int TEXT_BYTES_PER_ROW_OF_WORK = 14;

    /** Roughly its cost, counted in rows folded. */
    long work() {
        return 1L + body.length() / (isText() ? TEXT_BYTES_PER_ROW_OF_WORK : BINARY_BYTES_PER_ROW_OF_WORK);
    }

    boolean isText() {
        return format != RecordFormat.BINARY;
    }
}
