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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The windows of a query that keeps being replaced hold each record exactly once, and it never seems to end. */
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
        for (Session session : replaced.heard.sessions) {
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Window window) {
                    checkWindow(window, due);
                } else if (heard.line() instanceof ResultLine.Progress progress) {
                    require(
                            due.isEmpty() || due.element().acceptedAt() >= progress.time() - longestMs,
                            () -> progress + " skips " + due.element());
                } else {
                    require(
                            heard.line() instanceof ResultLine.Failed
                                    || (heard.line() instanceof ResultLine.Lost lost
                                            && history.hasDoubtIn(lost.from(), lost.to())),
                            () -> "it gave " + heard.line());
                }
            }
        }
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
