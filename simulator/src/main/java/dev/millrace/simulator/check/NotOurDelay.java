package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Patience;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * While a node that serves a stream keeps a request waiting, the windows that should have had its rows are marked, and so are those that get
 * them. If any other node does, they are marked or in a notice. Who serves and who waits is judged by what producers saw.
 */
final class NotOurDelay implements Promise {
    /** Half a second to notice, and as much for the sign to cross a slow link. */
    private static final long NOTICE_MS = 1000;

    /** A reply this quick shows whether the cluster's time is the true one. */
    private static final long QUICK_MS = 200;

    private static final long CLOCK_SLACK_MS = 100;

    /** A notice reaches a subscriber within this time of the log after its end. */
    private static final long TOLD_WITHIN_MS = 1000;

    private record Wait(Request request, Request.Reply reply, long from, long to) {}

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
                            .forEach(life -> waits.forEach(wait -> check(wait, window, life, session, history)));
                }
            }
        }
    }

    private void check(Wait wait, ResultLine.Window unmarked, Life life, Session session, History history) {
        long from = Math.max(wait.from, Math.max(unmarked.start(), life.startsAt()));
        if (!wait.request.stream.equals(life.spec().stream()) || wait.to < from || from >= unmarked.end()) {
            return;
        }
        if (from == wait.from
                && wait.to < unmarked.end()
                && history.isDelayedIn(life.spec().stream(), wait.from, wait.to)
                && history.hasLandedIn(life.spec(), Math.max(unmarked.start(), life.startsAt()), unmarked.end())) {
            // The rows are in the window that they would have been in anyway.
            return;
        }
        Supplier<String> what = () -> life.spec().name() + " at " + History.sinceStart(unmarked.end())
                + " has no mark, though " + wait.request + " waited at " + wait.reply.node() + " from "
                + History.sinceStart(wait.reply.sentAt()) + " to " + History.sinceStart(wait.to);
        require(!wasServing(wait, history), what);
        OptionalLong toldAt = history.earlierDelays.stream()
                .filter(delay -> Objects.equals(delay.streamId(), history.streamIds.get(wait.request.stream.name())))
                .map(Change.EarlierDelay::span)
                .filter(span -> span.from() <= from && from < span.to())
                .mapToLong(Gap::to)
                .min();
        require(toldAt.isPresent(), () -> what.get() + ", and no notice");
        long dueBy = toldAt.orElseThrow() + TOLD_WITHIN_MS;
        boolean hasWaited = dueBy < life.endsAt()
                && session.lines.stream()
                        .anyMatch(heard ->
                                heard.line() instanceof ResultLine.Progress progress && progress.time() > dueBy)
                && session.lines.stream().noneMatch(heard -> heard.line() instanceof ResultLine.Stopped);
        require(
                !hasWaited || session.noticesFor(life.spec().name()).stream().anyMatch(notice -> notice.covers(from)),
                () -> what.get() + ", and " + session + " had no notice");
    }

    /** The node had taken a request for the stream, from a producer with no id or one that has tried no other node since. */
    private static boolean wasServing(Wait wait, History history) {
        String node = wait.reply.node();
        long waitedFrom = wait.reply.sentAt();
        return history.requests.stream()
                .filter(earlier -> earlier.stream.equals(wait.request.stream))
                .anyMatch(earlier -> earlier.replies.stream()
                        .filter(reply -> reply.node().equals(node) && reply.heardAt() < waitedFrom)
                        .filter(reply -> reply.sentAt() > wait.to - Patience.SERVES_FOR_MS)
                        .filter(reply -> !history.hasDoubtIn(reply.sentAt(), wait.to))
                        .anyMatch(reply -> !hasTriedAnother(earlier.number, reply, wait.to, history)));
    }

    private static boolean hasTriedAnother(
            @Nullable ProducerNumber number, Request.Reply since, long until, History history) {
        return number != null
                && history.requests.stream()
                        .filter(other -> other.number != null
                                && other.number.producerId().equals(number.producerId()))
                        .flatMap(other -> other.tries.all().stream())
                        .anyMatch(attempt -> !attempt.node().equals(since.node())
                                && attempt.sentAt() >= since.sentAt() - NOTICE_MS
                                && attempt.sentAt() <= until);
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
                                request,
                                reply,
                                reply.sentAt() + NOTICE_MS,
                                reply.ack().acceptedAt())))
                .filter(wait -> wait.from < wait.to)
                .toList();
    }

    private static boolean holds(Map.@Nullable Entry<Long, Boolean> entry) {
        return entry != null && entry.getValue();
    }
}
