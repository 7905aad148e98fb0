package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Within a window that has no mark, {@code accepted_at} keeps pace with the true time. A request was stamped between its
 * sending and its reply, which bounds how far the cluster's time was then ahead. One lead must fit all of a window's requests.
 */
final class EvenlyStamped implements Promise {
    /** A step of 100 ms each way passes for jitter, and a tick's time is rounded down. */
    private static final long TOLERANCE_MS = 250;

    private record Lead(long leastMs, long mostMs) {
        Lead and(Lead other) {
            return new Lead(Math.max(leastMs, other.leastMs), Math.min(mostMs, other.mostMs));
        }
    }

    private record Span(long start, long end) {}

    @Override
    public void check(History history, Reference reference) {
        NavigableMap<Long, Lead> leads = new TreeMap<>();
        for (Request request : history.requests) {
            if (request.isAcknowledged()) {
                long stamp = request.reply().ack().acceptedAt();
                leads.merge(stamp, new Lead(stamp - request.reply().heardAt(), stamp - request.firstSentAt), Lead::and);
            }
        }
        Set<Span> checked = new HashSet<>();
        for (Session session : history.sessions) {
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Window window
                        && !isMarked(window, history)
                        && checked.add(new Span(window.start(), window.end()))) {
                    leads.subMap(Math.max(window.start(), window.query().startsAt()), window.end()).values().stream()
                            .reduce(Lead::and)
                            .ifPresent(lead -> require(
                                    lead.leastMs - lead.mostMs <= TOLERANCE_MS,
                                    () -> "time moved by " + (lead.leastMs - lead.mostMs)
                                            + " ms in the unmarked window ending at " + window.end()));
                }
            }
        }
    }

    /** An alarm's line is marked by the windows that its changes rest on, which after a hold are earlier ones. So the ticks speak for its span. */
    private static boolean isMarked(ResultLine.Window window, History history) {
        return window.gap()
                || (window.query().registration().isAlarm() && history.hasGapIn(window.start(), window.end()));
    }
}
