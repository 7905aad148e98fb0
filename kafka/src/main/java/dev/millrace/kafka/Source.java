package dev.millrace.kafka;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One partition's position in one stream, as this process last knew it. */
final class Source {
    /** A stream, and the way to it. */
    record Destination(MillraceClient client, String stream, Producer producer) {
        Destination(MillraceClient client, String stream) {
            this(client, stream, client.producer(stream));
        }
    }

    static final EncodedRows NO_ROWS = new EncodedRows(Bytes.EMPTY, 0);

    private final Destination destination;
    private final String name;
    private volatile Mark mark = Mark.NONE;

    Source(Destination destination, String name) {
        this.destination = destination;
        this.name = name;
    }

    Mark mark() {
        return mark;
    }

    CompletableFuture<Void> load() {
        return destination.client().position(destination.stream(), name).thenAccept(text -> mark = Mark.parse(text));
    }

    /** Gives false, with nothing written, if another process has moved the position meanwhile. */
    CompletableFuture<Boolean> move(EncodedRows rows, Mark to) {
        return destination
                .producer()
                .send(rows, new Condition.Move(name, mark.text(), to.text()))
                .handle((ack, failure) -> {
                    if (failure == null) {
                        mark = to;
                        return true;
                    }
                    if (failure instanceof MillraceException refusal && refusal.code() == ErrorCode.POSITION_MOVED) {
                        return false;
                    }
                    throw new CompletionException(failure);
                });
    }
}
