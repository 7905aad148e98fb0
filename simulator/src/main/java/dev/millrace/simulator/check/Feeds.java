package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.judge.Feed;
import dev.millrace.judge.Query;
import dev.millrace.simulator.history.Session;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the judge what a subscriber heard. */
public final class Feeds {
    private Feeds() {}

    /** The session has lines. A query that counts selects a request's id and then its count. */
    public static Feed of(Session session, Cursor cursor, Query query, long endsAt) {
        long after = Objects.requireNonNullElseGet(
                cursor.after(),
                () -> ((ResultLine.Progress) session.lines.get(0).line()).time());
        Feed feed = new Feed(session.toString(), query, after);
        feed.skipLateNoticesBefore(Objects.requireNonNullElse(cursor.noticesAfter(), 0L));
        // Progress says nothing of a query that has stopped, or that the cursor had left behind.
        boolean isFollowed = query.startsAt() >= Objects.requireNonNullElse(cursor.life(), 0L)
                && session.lines.stream()
                        .noneMatch(heard -> heard.line() instanceof ResultLine.Stopped && isOf(query, heard.line()));
        for (Session.Heard heard : session.lines) {
            ResultLine line = heard.line();
            line.noticeFor(query.name())
                    .ifPresent(notice -> feed.addNotice(notice.cause().word(), notice.from(), notice.to()));
            if (line instanceof ResultLine.Progress progress && isFollowed) {
                long logTime = Objects.requireNonNullElse(progress.logTime(), progress.time());
                feed.addProgress(Math.min(progress.time(), endsAt), Math.min(logTime, endsAt));
            } else if (line instanceof ResultLine.Lost lost && isOf(query, line)) {
                feed.addLoss(lost.from(), lost.to());
            } else if (line instanceof ResultLine.Window window && isOf(query, line)) {
                feed.addWindow(window.end(), window.gap(), query.counts() ? countsOf(window) : Map.of());
            }
        }
        return feed;
    }

    private static boolean isOf(Query query, ResultLine line) {
        return line.about()
                .filter(about -> about.name().written().equals(query.name()) && about.startsAt() == query.startsAt())
                .isPresent();
    }

    private static Map<String, Long> countsOf(ResultLine.Window window) {
        List<@Nullable Object> values = Reference.valuesOf(window.rows());
        Map<String, Long> counts = new HashMap<>();
        for (int i = 0; i < values.size(); i += 2) {
            counts.put(String.valueOf(values.get(i)), (Long) Objects.requireNonNull(values.get(i + 1)));
        }
        return counts;
    }
}
