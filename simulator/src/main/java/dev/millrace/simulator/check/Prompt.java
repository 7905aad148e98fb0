package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Once every node is healthy again, results come within 300 ms and {@code accepted_at} is close to the true time. */
final class Prompt implements Promise {
    private static final long P99_DELAY_MS = 300;
    private static final long ACCEPTED_AT_WITHIN_MS = 100;

    private record Delay(long ms, long queryId, ShardId shard, long windowEnd, Session session) {}

    /** A name's last query, and when its end was heard. */
    private record Predecessor(QueryInfo query, long endedAt) {}

    @Override
    public void check(History history, Reference reference) {
        List<Delay> delays = new ArrayList<>();
        for (Session session : history.sessions) {
            Map<String, Predecessor> predecessors = new HashMap<>();
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Ended ended) {
                    predecessors.put(ended.query().name().key(), new Predecessor(ended.query(), heard.at()));
                } else if (heard.line() instanceof ResultLine.Window window
                        && !isExcused(window.query(), window.end(), heard.at(), session, history)) {
                    // A name's lives come in order, so this waits for the last, if that is a fork that may be so late.
                    Predecessor last = predecessors.get(window.query().name().key());
                    long dueAt = last != null && isExcused(last.query(), window.end(), last.endedAt(), session, history)
                            ? Math.max(window.end(), last.endedAt())
                            : window.end();
                    delays.add(new Delay(
                            heard.at() - dueAt,
                            window.query().id(),
                            window.query().shard(),
                            window.end(),
                            session));
                }
            }
        }
        delays.sort(Comparator.comparingLong(Delay::ms).reversed());
        require(
                delays.isEmpty() || delays.get(delays.size() / 100).ms() < P99_DELAY_MS,
                () -> "the worst of " + delays.size() + " windows had " + delays.get(0));
        for (Request request : history.requests) {
            if (request.firstSentAt > history.calmFrom && request.isAcknowledged()) {
                long acceptedAt = request.reply().ack().acceptedAt();
                require(
                        acceptedAt >= request.firstSentAt - ACCEPTED_AT_WITHIN_MS
                                && acceptedAt <= request.reply().heardAt() + ACCEPTED_AT_WITHIN_MS,
                        () -> request + " was sent at " + request.firstSentAt + " and got " + request.reply());
            }
        }
    }

    /** Only a slow reader, or a query that has been split off, is given time to catch up after the cluster says that it is ready. */
    private static boolean isExcused(QueryInfo query, long windowEnd, long heardAt, Session session, History history) {
        long owedFrom =
                session.slow || history.forksOf(query, heardAt).findAny().isPresent()
                        ? history.calmFrom
                        : history.readyFrom;
        return windowEnd <= Math.max(owedFrom, session.askedAt) || history.excusesDelay(query, windowEnd, heardAt);
    }
}
