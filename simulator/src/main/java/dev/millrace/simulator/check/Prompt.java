package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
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

    @Override
    public void check(History history, Reference reference) {
        List<Delay> delays = new ArrayList<>();
        for (Session session : history.sessions) {
            // A name's lives come in order, so a new one cannot be heard before a fork has given the last of the old
            // one.
            Map<String, Long> forkEndedAt = new HashMap<>();
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Ended ended && wasSplitOff(ended, history)) {
                    forkEndedAt.put(ended.query().name().key(), heard.at());
                } else if (heard.line() instanceof ResultLine.Window window
                        && window.end() > Math.max(owedFrom(session, heard.at(), window, history), session.askedAt)
                        && !history.excusesDelay(window, heard.at())) {
                    long dueAt = forkEndedAt.getOrDefault(window.query().name().key(), 0L);
                    delays.add(new Delay(
                            heard.at() - Math.max(window.end(), dueAt),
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

    private static boolean wasSplitOff(ResultLine.Ended ended, History history) {
        return history.forks.stream().anyMatch(fork -> fork.has(ended.query().id()));
    }

    /** Only a slow reader, or a query that has been split off, is given time to catch up after the cluster says that it is ready. */
    private static long owedFrom(Session session, long heardAt, ResultLine.Window window, History history) {
        return session.slow || history.forksOf(window, heardAt).findAny().isPresent()
                ? history.calmFrom
                : history.readyFrom;
    }
}
