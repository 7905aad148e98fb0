package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * While a node keeps a request waiting, the windows that should have had its rows are marked, and so are those that get them. It goes by
 * what producers and subscribers saw, and believes nothing that the ticks say of delays.
 */
final class NotOurDelay implements Promise {
    /** Half a second to notice, and as much for the sign to cross a slow link. */
    private static final long NOTICE_MS = 1000;

    /** A reply this quick shows whether the cluster's time is the true one. */
    private static final long QUICK_MS = 200;

    private static final long CLOCK_SLACK_MS = 100;

    private record Wait(Request request, long from, long to) {}

    @Override
    public void check(History history, Reference reference) {
        List<Wait> waits = waitsIn(history);
        for (Session session : history.sessions) {
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Window window && !window.gap()) {
                    history.livesOf(window.query().name().written()).stream()
                            .filter(life -> life.startsAt() == window.query().startsAt()
                                    && life.spec().window() != null
                                    && life.spec().alarm() == null)
                            .forEach(life -> waits.forEach(wait -> require(
                                    !wait.request.stream.equals(life.spec().stream())
                                            || wait.to < Math.max(window.start(), life.startsAt())
                                            || wait.from >= window.end(),
                                    () -> life.spec().name() + " at " + History.sinceStart(window.end())
                                            + " has no mark, though " + wait.request + " waited from "
                                            + History.sinceStart(wait.from - NOTICE_MS) + " to "
                                            + History.sinceStart(wait.to))));
                }
            }
        }
    }

    /** Those whose length is known, since the cluster's time was true before and after. */
    private static List<Wait> waitsIn(History history) {
        NavigableMap<Long, Boolean> wasTrue = new TreeMap<>();
        history.requests.stream()
                .flatMap(request -> request.replies.stream())
                .filter(reply -> !reply.ack().duplicate() && reply.heardAt() - reply.sentAt() < QUICK_MS)
                .forEach(reply -> wasTrue.put(
                        reply.heardAt(),
                        reply.ack().acceptedAt() >= reply.sentAt() - CLOCK_SLACK_MS
                                && reply.ack().acceptedAt() <= reply.heardAt() + CLOCK_SLACK_MS));
        return history.requests.stream()
                .flatMap(request -> request.replies.stream()
                        .filter(reply -> !reply.ack().duplicate()
                                && holds(wasTrue.floorEntry(reply.sentAt()))
                                && holds(wasTrue.ceilingEntry(reply.heardAt()))
                                && reply.ack().acceptedAt() <= reply.heardAt() + CLOCK_SLACK_MS)
                        .map(reply -> new Wait(
                                request, reply.sentAt() + NOTICE_MS, reply.ack().acceptedAt())))
                .filter(wait -> wait.from < wait.to)
                .toList();
    }

    private static boolean holds(Map.@Nullable Entry<Long, Boolean> entry) {
        return entry != null && entry.getValue();
    }
}
