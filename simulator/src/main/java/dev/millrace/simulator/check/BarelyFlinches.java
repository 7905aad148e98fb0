package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;

/** When one node of a healthy cluster dies or freezes, or comes back, clients of the others wait for under a second. */
final class BarelyFlinches implements Promise {
    private static final long LONGEST_STALL_MS = 1000;

    @Override
    public void check(History history, Reference reference) {
        for (History.LoneFault fault : history.loneFaults) {
            history.requests.forEach(request -> checkReplies(request, fault));
            history.sessions.stream()
                    .filter(session -> !session.slow && !session.node.equals(fault.node()))
                    .forEach(session -> checkWindows(session, fault, history));
        }
    }

    private void checkReplies(Request request, History.LoneFault fault) {
        for (Request.Reply reply : request.replies) {
            require(
                    reply.node().equals(fault.node())
                            || !fault.covers(reply.sentAt())
                            || reply.heardAt() - reply.sentAt() < LONGEST_STALL_MS,
                    () -> "after " + fault + " came " + reply);
        }
    }

    private void checkWindows(Session session, History.LoneFault fault, History history) {
        for (Session.Heard heard : session.lines) {
            if (heard.line() instanceof ResultLine.Window window
                    && window.end() > session.askedAt
                    && fault.covers(window.end())
                    && !history.excusesDelay(window.query(), window.end(), heard.at())) {
                require(
                        heard.at() - window.end() < LONGEST_STALL_MS,
                        () -> "after " + fault + ", " + session + " got the window of "
                                + window.query().shard() + " ending at " + window.end() + " at " + heard.at());
            }
        }
    }
}
