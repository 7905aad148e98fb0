package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.List;

/** No node, whatever became of its disk, answers from a past in which something acknowledged had not yet happened. */
final class NoAmnesia implements Promise {
    @Override
    public void check(History history, Reference reference) {
        List<Request> acknowledged =
                history.requests.stream().filter(Request::isAcknowledged).toList();
        for (History.Read read : history.reads) {
            for (Request request : acknowledged) {
                boolean known =
                        request.stream.equals(read.stream()) && request.reply().heardAt() < read.askedAt();
                require(
                        !known || request.reply().ack().firstOffset() + request.rows.size() <= read.endOffset(),
                        () -> read.node() + " ended the log at " + read.endOffset() + " after " + request.reply());
            }
        }
        for (Session session : history.sessions) {
            if (session.isFromNow()
                    && !session.lines.isEmpty()
                    && session.lines.get(0).line() instanceof ResultLine.Progress now) {
                for (Request request : acknowledged) {
                    require(
                            request.reply().heardAt() >= session.askedAt
                                    || request.reply().ack().acceptedAt() < now.time(),
                            () -> session + " took " + now + " for the present after " + request.reply());
                }
            }
        }
        for (History.Refusal refusal : history.refusals) {
            require(refusal.error().code() != ErrorCode.UNKNOWN_STREAM, () -> "a stream was forgotten: " + refusal);
        }
    }
}
