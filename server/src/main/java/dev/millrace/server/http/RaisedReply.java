package dev.millrace.server.http;

import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;

/** Streams what alarms have raised, in the lines with which a subscription would begin. */
record RaisedReply(List<ResultLine> lines) implements Reply.Streamed {
    @Override
    public void start(LineStream out) {
        out.send(new ResultText(null, false).sourceOf(lines), out::end);
    }

    @Override
    public long heldBytes() {
        return ResultText.bytesOf(lines, line -> true);
    }
}
