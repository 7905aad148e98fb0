package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's part in the replicated log. Every method is called on the loop. */
@SuppressWarnings("DoNotCallSuggester")
public final class Log {
    public Log(Environment environment, Messenger messenger, Ticks ticks, long memoryBytes, Admission admission) {}

    public void ingest(
            String stream,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            CompletableFuture<Ack> reply) {
        throw new UnsupportedOperationException("not written yet");
    }

    public void read(StreamInfo stream, long fromOffset, CompletableFuture<LogPage> reply) {
        throw new UnsupportedOperationException("not written yet");
    }

    public TickHistory history() {
        throw new UnsupportedOperationException("not written yet");
    }

    public BatchSource batches() {
        throw new UnsupportedOperationException("not written yet");
    }

    public long copiesShort() {
        throw new UnsupportedOperationException("not written yet");
    }

    public long auditedThrough() {
        throw new UnsupportedOperationException("not written yet");
    }

    public boolean isCaughtUp() {
        throw new UnsupportedOperationException("not written yet");
    }

    public long recordsEntered() {
        throw new UnsupportedOperationException("not written yet");
    }

    public long requestsRefused() {
        throw new UnsupportedOperationException("not written yet");
    }

    public List<String> problems() {
        throw new UnsupportedOperationException("not written yet");
    }
}
