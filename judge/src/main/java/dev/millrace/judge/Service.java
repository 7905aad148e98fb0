package dev.millrace.judge;

import dev.millrace.judge.Request.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Which nodes serve a stream. Clients cannot see when the cluster learns something, so there are two answers. A mark is demanded only where a node
 * surely serves, and is called needless only where none may.
 */
final class Service {
    private static final long LEAST_MS = TimeUnit.MINUTES.toMillis(5);
    private static final long MOST_MS = TimeUnit.HOURS.toMillis(26);

    /** A balancer may rest a node for this long, and still be taking it in turn. */
    private static final long REST_MS = 30_000;

    /** The cluster has this long to see that a producer has left. */
    private static final long LEAVING_MS = 5_000;

    private record Visit(Request request, Request.Try attempt) {
        boolean isAt(String node) {
            return attempt.node().equals(node);
        }
    }

    /** One id, or all of a sender's requests that have none. Both lists are in order. */
    private record Producer(List<Request> requests, List<Visit> visits) {
        boolean hasId() {
            return requests.get(0).producer() != null;
        }

        /** Whether all of its requests before this one were in the log by then. */
        boolean hasNoneOutstanding(Request newest, long time) {
            return requests.stream()
                    .takeWhile(request -> !request.id().equals(newest.id()))
                    .allMatch(request -> request.hadLandedBy(time) || request.settledAt() <= time);
        }
    }

    private final Traffic traffic;
    private final Map<String, List<Request>> bySender;
    private final List<Producer> producers;

    Service(Traffic traffic) {
        this.traffic = traffic;
        bySender = traffic.by(Request::sender);
        producers = traffic
                .by(request -> request.producer() == null ? "none " + request.sender() : "id " + request.producer())
                .values()
                .stream()
                .map(requests -> new Producer(requests, visitsOf(requests)))
                .toList();
    }

    boolean surelyServes(String node, long time) {
        return producers.stream()
                .anyMatch(producer -> producer.visits().stream()
                        .filter(visit -> visit.isAt(node)
                                && visit.attempt().wasAnswered()
                                && visit.attempt().endedAt() <= time)
                        .reduce((earlier, later) -> later)
                        .filter(last -> isSurelyRecent(last, time))
                        .filter(last -> !producer.hasId()
                                || takesTurns(producer, node, time)
                                || !mayHaveLeft(producer, last, time))
                        .isPresent());
    }

    boolean mayServe(String node, long time) {
        return producers.stream()
                .anyMatch(producer -> producer.visits().stream()
                        .filter(visit -> visit.isAt(node) && visit.attempt().sentAt() <= time)
                        .reduce((earlier, later) -> later)
                        .filter(last -> mayBeRecent(last, time))
                        .filter(last -> !producer.hasId()
                                || !returnsOf(producer, node, time).isEmpty()
                                || !hasSurelyLeft(producer, last, time))
                        .isPresent());
    }

    private boolean isSurelyRecent(Visit last, long time) {
        List<Long> pauses = pausesBefore(last.request());
        long usualMs = pauses.subList(Math.max(0, pauses.size() - 3), pauses.size()).stream()
                .reduce(Math::min)
                .orElse(0L);
        Span since = new Span(last.attempt().sentAt(), time + 1);
        return since.length() < servesForMs(usualMs) - traffic.ordinaryMs && !traffic.hasFault(Fault.Reach.LOG, since);
    }

    private boolean mayBeRecent(Visit last, long time) {
        long longestMs = pausesBefore(last.request()).stream().reduce(0L, Math::max);
        return time - last.attempt().endedAt() < servesForMs(longestMs) + LEAVING_MS;
    }

    private static long servesForMs(long pauseMs) {
        return Math.min(MOST_MS, Math.max(LEAST_MS, 2 * pauseMs));
    }

    /** Those between its sender's requests, under any id. */
    private List<Long> pausesBefore(Request last) {
        List<Request> sent = Objects.requireNonNull(bySender.get(last.sender()));
        List<Long> pauses = new ArrayList<>();
        for (int i = 1; i < sent.size() && sent.get(i).firstSentAt() <= last.firstSentAt(); i++) {
            pauses.add(sent.get(i).firstSentAt() - sent.get(i - 1).firstSentAt());
        }
        return pauses;
    }

    /** It has twice come back to the node of its own accord, and has not stayed away for unusually long. */
    private boolean takesTurns(Producer producer, String node, long time) {
        List<Return> free =
                returnsOf(producer, node, time).stream().filter(Return::isFree).toList();
        long longestAwayMs = free.stream().mapToLong(Return::awayMs).max().orElse(0);
        return free.size() >= 2
                && producer.visits().stream()
                        .filter(visit -> visit.isAt(node) && visit.attempt().sentAt() < time)
                        .anyMatch(visit -> time - visit.attempt().sentAt() <= Math.max(REST_MS, 2 * longestAwayMs));
    }

    /** @param isFree no failure elsewhere drove it back, and the node took the request */
    private record Return(long awayMs, boolean isFree) {}

    private static List<Return> returnsOf(Producer producer, String node, long time) {
        List<Return> returns = new ArrayList<>();
        Request.Try previous = null;
        Request.Try lastHere = null;
        for (Visit visit : producer.visits()) {
            Request.Try attempt = visit.attempt();
            if (attempt.sentAt() > time) {
                break;
            }
            if (visit.isAt(node)) {
                if (lastHere != null && previous != null && !previous.node().equals(node)) {
                    boolean isFree = previous.outcome() == Outcome.ACCEPTED
                            && attempt.outcome() == Outcome.ACCEPTED
                            && attempt.sentAt() == visit.request().firstSentAt()
                            && attempt.endedAt() <= time;
                    returns.add(new Return(attempt.sentAt() - lastHere.sentAt(), isFree));
                }
                lastHere = attempt;
            }
            previous = attempt;
        }
        return returns;
    }

    /** Tries that were on their way together may have been heard in either order. */
    private boolean mayHaveLeft(Producer producer, Visit last, long time) {
        return producer.visits().stream()
                .filter(visit -> !visit.isAt(last.attempt().node())
                        && visit.attempt().sentAt() >= last.attempt().sentAt() - traffic.ordinaryMs
                        && visit.attempt().sentAt() <= time)
                .anyMatch(visit -> mayHaveBeenHeard(visit, time + traffic.ordinaryMs)
                        && traffic.mayBeOnTime(visit.request(), visit.attempt())
                        && producer.hasNoneOutstanding(visit.request(), time));
    }

    private static boolean mayHaveBeenHeard(Visit visit, long time) {
        return visit.request().hadLandedBy(time)
                || (visit.attempt().wasAnswered() && visit.attempt().endedAt() <= time);
    }

    private boolean hasSurelyLeft(Producer producer, Visit last, long time) {
        return producer.visits().stream()
                .filter(visit -> visit.attempt().outcome() == Outcome.ACCEPTED
                        && visit.attempt().sentAt() > last.attempt().endedAt()
                        && visit.attempt().endedAt() <= time - LEAVING_MS)
                .anyMatch(visit -> visit.attempt().endedAt() - visit.request().madeAt() <= traffic.ordinaryMs
                        && producer.hasNoneOutstanding(
                                visit.request(), visit.attempt().sentAt()));
    }

    private static List<Visit> visitsOf(List<Request> requests) {
        return requests.stream()
                .flatMap(request -> request.tries().stream().map(attempt -> new Visit(request, attempt)))
                .sorted(Comparator.comparingLong(visit -> visit.attempt().sentAt()))
                .toList();
    }
}
