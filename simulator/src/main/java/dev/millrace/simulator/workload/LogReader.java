package dev.millrace.simulator.workload;

import dev.millrace.cluster.log.LogPage;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.StreamSpec;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads streams back, page by page. */
final class LogReader {
    private static final long RETRY_MS = 200;

    private final Fleet fleet;
    private final History history;
    private final RowCodec codec;

    LogReader(Fleet fleet, History history, RowCodec codec) {
        this.fleet = fleet;
        this.history = history;
        this.codec = codec;
    }

    void readPage(Host host, StreamSpec stream, long from) {
        readPage(host, stream, from, page -> {}, error -> {});
    }

    /** Steps over what is past retention, which the checks then ask a reason for. */
    void readToEnd(Host host, StreamSpec stream, long from, Runnable then) {
        readPage(
                host,
                stream,
                from,
                page -> {
                    if (page.nextOffset() < page.endOffset()) {
                        readToEnd(host, stream, page.nextOffset(), then);
                    } else {
                        then.run();
                    }
                },
                error -> {
                    if (error == null || error.code().retryable()) {
                        fleet.world().after(RETRY_MS, () -> readToEnd(host, stream, from, then));
                    } else if (error.code() == ErrorCode.PAST_RETENTION) {
                        String message = error.getMessage();
                        readToEnd(host, stream, Long.parseLong(message.substring(message.lastIndexOf(' ') + 1)), then);
                    } else {
                        then.run();
                    }
                });
    }

    private void readPage(
            Host host,
            StreamSpec stream,
            long from,
            Consumer<LogPage> then,
            Consumer<@Nullable MillraceException> otherwise) {
        long askedAt = fleet.world().wallMs();
        Consumer<@Nullable MillraceException> fail = error -> {
            history.noteFailure(
                    host.address(),
                    new History.Asked.Records(stream, from),
                    error,
                    fleet.world().wallMs());
            otherwise.accept(error);
        };
        Consumer<LogPage> record = page -> {
            history.reads.add(
                    new History.Read(host.address(), stream, from, askedAt, codec.decode(page), page.endOffset()));
            then.accept(page);
        };
        fleet.call(
                "stream",
                host,
                node -> node.stream(stream.name()),
                info -> fleet.call("read", host, node -> node.read(info, from), record, fail),
                fail);
    }
}
