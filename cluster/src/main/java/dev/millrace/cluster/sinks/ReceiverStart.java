package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.millrace.sql.plan.SinkTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.util.function.LongConsumer;

/** Finds in Alertmanager's status when it started, by its own clock. Any thread may use it. */
final class ReceiverStart {
    /** The status holds the whole configuration. */
    private static final int MOST_BYTES = 4 << 20;

    private static final JsonFactory JSON = new JsonFactory();

    private final JsonParser status;
    private long readBytes;
    private long startedAt;

    ReceiverStart() {
        try {
            status = JSON.createNonBlockingByteArrayParser();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The step gets {@link #startedAt} on the loop. */
    static void ask(SinkHost.Context context, SinkTarget target, LongConsumer then) {
        ReceiverStart start = new ReceiverStart();
        context.loop()
                .whenDone(
                        context.receivers().readStatus(target, start::read),
                        (read, never) -> context.loop().execute(() -> then.accept(start.startedAt())));
    }

    /** Takes the next bytes. It throws if they are not such a status. */
    synchronized void read(byte[] bytes) {
        try {
            readBytes += bytes.length;
            if (readBytes > MOST_BYTES) {
                throw new IOException("the status is too long");
            }
            ((ByteArrayFeeder) status.getNonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
            for (JsonToken token = status.nextToken(); token != JsonToken.NOT_AVAILABLE; token = status.nextToken()) {
                if (token == JsonToken.VALUE_STRING
                        && status.getParsingContext().getNestingDepth() == 1
                        && "uptime".equals(status.currentName())) {
                    startedAt =
                            OffsetDateTime.parse(status.getText()).toInstant().toEpochMilli();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** 0 if that was not found. */
    synchronized long startedAt() {
        return startedAt;
    }
}
