package dev.millrace.connector;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.ProducerOptions;
import dev.millrace.client.StreamDescription;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.function.Consumer;

/** The stream or table that a connector fills, and its companion for the messages that give no row. */
public final class Target {
    /** A report of a loss surely covers so much time after it. */
    public static final long REPORT_COVERS_MS = 1000;

    /** About as many bytes of messages go in one request. */
    public static final int REQUEST_BYTES = 4 << 20;

    private final Source.Destination rows;
    private final Source.Destination rejected;

    /** With connections of its own, so that nothing here waits behind a large request. */
    private final Source.Destination pulses;

    private final Fields fields;
    private final UnfilledColumns unfilled;
    private final long createdAt;

    private Target(MillraceClient client, String stream, Fields fields) {
        this.fields = fields;
        unfilled = new UnfilledColumns(this, fields);
        rows = new Source.Destination(client, stream);
        rejected = new Source.Destination(client, client.rejectedOf(stream).name());
        pulses = new Source.Destination(
                client,
                stream,
                client.producer(
                        stream, ProducerOptions.DEFAULTS.withOrder(false).withOwnConnections(4)));
        StreamDescription description = client.describe(stream);
        createdAt = description.createdAt();
        fields.checkAreIn(description.schema());
    }

    /** These are a connector's first requests. If no node can even be reached, the URLs are likely wrong, and that is not waited out. */
    public static Target open(MillraceClient client, String stream, Fields fields, Consumer<String> log) {
        while (true) {
            try {
                return new Target(client, stream, fields);
            } catch (MillraceException failure) {
                if (failure.code() == ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
                Attempts.waitOut(failure, log);
            }
        }
    }

    public Source.Destination rows() {
        return rows;
    }

    public SoleWriter soleWriter(String source) {
        return new SoleWriter(rows, pulses, source);
    }

    String rejectedStream() {
        return rejected.stream();
    }

    /** A position in the companion, which can outlive the stream. Call {@link #createRejected} before each load of it. */
    public Source rejectedSource(String source) {
        return lastingSource(source + ":" + createdAt);
    }

    /** The same, for one that a later stream of this name shares. */
    public Source lastingSource(String source) {
        return new Source(rejected, source, true);
    }

    /** Unless it exists. */
    public void createRejected() {
        var unused = rows.client().rejectedOf(rows.stream());
    }

    /** Tells the stream's subscribers that rows are lost which would have been sent after this time. */
    public void reportLoss(long since, Consumer<String> log) {
        try {
            rows.client().reportLoss(rows.stream(), since);
        } catch (MillraceException refusal) {
            // A cluster takes no such report until its upgrade is finalized.
            if (refusal.code() != ErrorCode.BAD_REQUEST && refusal.code() != ErrorCode.UNKNOWN_PATH) {
                throw refusal;
            }
            log.accept("Subscribers are not told of that: " + refusal.getMessage());
        }
    }

    public Fields fields() {
        return fields;
    }

    UnfilledColumns unfilled() {
        return unfilled;
    }

    public long createdAt() {
        return createdAt;
    }

    /** As it is now. */
    public StreamDescription describe() {
        StreamDescription stream = rows.client().describe(rows.stream());
        if (stream.createdAt() != createdAt) {
            throw new ConnectorFailure(rows.stream()
                    + " was dropped and created again. Start again to read the topic into the new stream");
        }
        return stream;
    }
}
