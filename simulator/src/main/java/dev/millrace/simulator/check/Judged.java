package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.judge.Fault;
import dev.millrace.judge.Feed;
import dev.millrace.judge.Finding;
import dev.millrace.judge.Judge;
import dev.millrace.judge.Query;
import dev.millrace.judge.Recording;
import dev.millrace.judge.StreamRule;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Session;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The judge of promise 9 misses no mark or notice. It is not told of the faults, so its needless marks are left to {@link Marked}. */
final class Judged implements Promise {
    /** Half a second to notice, and as much for the sign to cross a slow link. */
    private static final long ORDINARY_MS = 1000;

    /** A reply this quick shows whether the cluster's time is the true one. */
    private static final long QUICK_MS = 200;

    private static final long CLOCK_SLACK_MS = 100;

    @Override
    public void check(History history, Reference reference) {
        List<Fault> faults = untrueTimesIn(history);
        history.doubts.forEach((from, to) -> faults.add(new Fault(List.of(), Fault.Reach.LOG, from, to)));
        List<Finding> breaches = Judge.of(new Recording(
                        ORDINARY_MS,
                        history.streams.stream()
                                .map(stream -> new StreamRule(stream.name(), StreamRule.Watermark.NONE, 0))
                                .toList(),
                        history.requests.stream().map(Judged::recorded).toList(),
                        faults,
                        feedsOf(history)))
                .breaches();
        require(breaches.isEmpty(), () -> breaches.get(0).toString());
    }

    private static dev.millrace.judge.Request recorded(Request request) {
        String producer = request.number == null ? null : request.number.producerId();
        return new dev.millrace.judge.Request(
                "the request from row " + request.rows.get(0).id(),
                request.stream.name(),
                String.valueOf(producer),
                producer,
                request.number == null ? 0 : request.number.sequence(),
                request.firstSentAt,
                List.of(request.firstSentAt),
                request.tries.all(),
                request.isAcknowledged() ? request.reply().ack().acceptedAt() : null);
    }

    private static List<Feed> feedsOf(History history) {
        List<Feed> feeds = new ArrayList<>();
        for (Session session : history.sessions) {
            for (Cursor cursor : session.lines.isEmpty() ? List.<Cursor>of() : session.cursors) {
                for (Life life : history.livesOf(cursor.name())) {
                    QuerySpec.Window window = life.spec().window();
                    if (window != null && life.spec().alarm() == null) {
                        Query query = new Query(
                                cursor.name(),
                                life.spec().stream().name(),
                                Query.Form.ARRIVAL,
                                window.sizeMs(),
                                window.slideMs(),
                                false,
                                life.startsAt());
                        feeds.add(Feeds.of(session, cursor, query, life.endsAt()));
                    }
                }
            }
        }
        return feeds;
    }

    /** The cluster's time is known to be true only between two quick replies that show it. */
    private static List<Fault> untrueTimesIn(History history) {
        List<Fault> faults = new ArrayList<>();
        long trueAt = 0;
        boolean isTrue = false;
        for (Request.Reply reply : history.requests.stream()
                .flatMap(request -> request.replies.stream())
                .filter(reply -> !reply.ack().duplicate())
                .sorted(Comparator.comparingLong(Request.Reply::heardAt))
                .toList()) {
            if (reply.ack().acceptedAt() < reply.sentAt() - CLOCK_SLACK_MS
                    || reply.ack().acceptedAt() > reply.heardAt() + CLOCK_SLACK_MS) {
                isTrue = false;
            } else if (reply.heardAt() - reply.sentAt() < QUICK_MS) {
                if (!isTrue) {
                    faults.add(new Fault(List.of(), Fault.Reach.CLOCK, trueAt, reply.heardAt()));
                }
                isTrue = true;
                trueAt = reply.heardAt();
            }
        }
        faults.add(new Fault(List.of(), Fault.Reach.CLOCK, trueAt, Long.MAX_VALUE));
        return faults;
    }
}
