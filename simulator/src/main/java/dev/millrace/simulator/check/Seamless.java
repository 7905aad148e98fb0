package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Replacements;
import dev.millrace.simulator.history.Session;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The windows of a query that keeps being replaced hold each record exactly once, its lines cover each span in doubt, and it never seems to end. */
final class Seamless implements Promise {
    @Override
    public void check(History history, Reference reference) {
        Replacements replaced = history.replacements();
        if (replaced.stream == null) {
            return;
        }
        require(replaced.heard.refusals.isEmpty(), () -> "results were withheld: " + replaced.heard.refusals);
        Deque<Logged> due = new ArrayDeque<>(reference.log(replaced.stream).values());
        due.removeIf(record -> record.acceptedAt() < replaced.startsAt);
        long longestMs = Collections.max(Replacements.SIZES_MS);
        long toldThrough = replaced.startsAt;
        Map<Long, Long> losses = new HashMap<>();
        for (Session session : replaced.heard.sessions) {
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Window window) {
                    checkWindow(window, due);
                    toldThrough = follow(toldThrough, window.start(), window.end(), history);
                } else if (heard.line() instanceof ResultLine.Lost lost && losses.containsKey(lost.to())) {
                    // A subscriber resumes from its last window or progress, so it may be given a line again.
                    require(
                            Objects.equals(losses.get(lost.to()), lost.from()),
                            () -> lost + " was from " + losses.get(lost.to()));
                } else if (heard.line() instanceof ResultLine.Lost lost) {
                    losses.put(lost.to(), lost.from());
                    require(
                            history.hasDoubtIn(lost.from(), lost.from() + longestMs)
                                    && history.hasDoubtIn(lost.to() - longestMs, lost.to())
                                    && history.hasDoubtIn(lost.from(), lost.to()),
                            () -> "it gave " + lost);
                    require(
                            due.isEmpty() || due.element().acceptedAt() >= lost.to(),
                            () -> lost + " skips " + due.element());
                    toldThrough = follow(toldThrough, lost.from(), lost.to(), history);
                } else if (heard.line() instanceof ResultLine.Progress progress) {
                    require(
                            due.isEmpty() || due.element().acceptedAt() >= progress.time() - longestMs,
                            () -> progress + " skips " + due.element());
                    checkNoDoubtIn(toldThrough, progress.time() - longestMs, history);
                } else if (heard.line() instanceof ResultLine.StreamNotice told) {
                    require(
                            history.isMarkedIn(
                                    replaced.stream,
                                    told.notice().from() - 1000,
                                    told.notice().to()),
                            () -> "it gave " + told);
                } else {
                    require(heard.line() instanceof ResultLine.Failed, () -> "it gave " + heard.line());
                }
            }
        }
    }

    /** Returns the line's end. Only the first may begin before the query did. */
    private long follow(long toldThrough, long from, long to, History history) {
        require(
                from >= toldThrough || toldThrough == history.replacements().startsAt,
                () -> "the line from " + from + " to " + to + " reaches back before " + toldThrough);
        checkNoDoubtIn(toldThrough, from, history);
        return to;
    }

    private void checkNoDoubtIn(long from, long to, History history) {
        require(
                from >= to || !history.hasDoubtIn(from, to),
                () -> "no line tells of the doubt between " + from + " and " + to);
    }

    private void checkWindow(ResultLine.Window window, Deque<Logged> due) {
        long count = 0;
        long ids = 0;
        while (!due.isEmpty() && due.element().acceptedAt() < window.end()) {
            Logged record = due.remove();
            require(record.acceptedAt() >= window.start(), () -> "no window holds " + record);
            count++;
            ids += record.row().id();
        }
        ByteReader in = new ByteReader(window.rows());
        List<@Nullable Object> given = Arrays.asList(ResultValues.read(in), ResultValues.read(in));
        List<Long> expected = List.of(count, ids);
        require(
                given.equals(expected),
                () -> "the window ending at " + window.end() + " has " + given + ", not " + expected);
    }
}
