package dev.millrace.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the messages of one schema. Any number of threads may use it. */
interface Decoder {
    /**
     * Writes the bytes from this place on as one JSON value, which has no field that is null. If they are malformed, it throws whatever its library does.
     * Returns the names of all the fields that the message's type has, or null if that is no record.
     */
    @Nullable
    List<String> write(byte[] message, int from, JsonGenerator out) throws IOException;

    /** As a number where that cannot be mistaken for another unit, which is cheaper to read than text. */
    static void writeTime(long epochMs, JsonGenerator out) throws IOException {
        if (epochMs >= 10_000_000_000L && epochMs < 10_000_000_000_000L) {
            out.writeNumber(epochMs);
        } else {
            out.writeString(Instant.ofEpochMilli(epochMs).toString());
        }
    }
}
