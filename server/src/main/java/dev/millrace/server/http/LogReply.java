package dev.millrace.server.http;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.view.StreamInfo;

/** Streams a log page by page, up to where it ended when the request came. One page is held at a time. */
final class LogReply implements Reply.Streamed {
    private final NodeApi node;
    private final StreamInfo stream;
    private final long endOffset;
    private final LogText text;
    private long nextOffset;

    LogReply(NodeApi node, StreamInfo stream, boolean onlyLate, long fromOffset, long limit, LogPage first) {
        this.node = node;
        this.stream = stream;
        endOffset = first.endOffset();
        text = new LogText(stream.schema(), onlyLate, fromOffset, endOffset, limit);
        turnTo(first);
    }

    @Override
    public void start(LineStream out) {
        sendPage(out);
    }

    /** Nothing to do: a page is asked for only once the one before has been sent. */
    @Override
    public void cancel() {}

    private void turnTo(LogPage page) {
        text.turnTo(page);
        nextOffset = page.nextOffset();
    }

    private void sendPage(LineStream out) {
        out.send(text, () -> {
            if (nextOffset >= endOffset || text.isFull()) {
                out.end();
            } else {
                fetchPage(out);
            }
        });
    }

    private void fetchPage(LineStream out) {
        var unused = node.read(stream, nextOffset)
                .whenCompleteAsync(
                        (page, failure) -> {
                            if (failure == null) {
                                turnTo(page);
                                sendPage(out);
                            } else {
                                Reply.refusalIn(failure).ifPresentOrElse(out::breakOff, () -> out.fail(failure));
                            }
                        },
                        out.thread());
    }
}
