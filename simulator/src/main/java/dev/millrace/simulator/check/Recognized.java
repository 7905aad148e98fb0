package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.PatternRun;
import dev.millrace.simulator.patterns.SerialPattern;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A pattern gives just the matches that backtracking finds, each in the window that decides it. One that spans a stall is marked. */
final class Recognized implements Promise {
    @Override
    public void check(History history, Reference reference) {
        for (PatternRun run : history.patterns) {
            require(run.heard().refusals.isEmpty(), () -> "results were withheld: " + run.heard().refusals);
            checkLines(
                    run,
                    SerialPattern.run(
                            run.spec(),
                            reference.log(run.stream()).values().stream()
                                    .filter(record -> record.acceptedAt() >= run.startsAt()
                                            && record.row().k() >= run.leastK()
                                            && run.join().keeps(record, history.tableWrites))
                                    .map(run::eventOf)
                                    .toList()),
                    history);
        }
    }

    private void checkLines(PatternRun run, SerialPattern.Answer answer, History history) {
        NavigableMap<Long, List<@Nullable Object>> due = answer.valuesThrough(
                Math.min(answer.knownThrough(), history.patternEnds.getOrDefault(run.name(), Life.NOT_DROPPED)));
        for (ResultLine line : run.heard().lines().toList()) {
            if (line instanceof ResultLine.Window window && window.end() <= answer.knownThrough()) {
                Map.Entry<Long, List<@Nullable Object>> next = due.pollFirstEntry();
                List<@Nullable Object> values = Reference.valuesOf(window.rows());
                require(
                        next != null && next.getKey() == window.end() && values.equals(next.getValue()),
                        () -> run.sql() + " has " + values + " at " + window.end() + ", not " + next);
                boolean spansAStall = Objects.requireNonNull(answer.byEnd().get(window.end())).stream()
                        .anyMatch(match -> history.isMarkedIn(run.stream(), match.firstTime(), match.decidedAt()));
                require(
                        window.gap() ? history.isMarkedIn(run.stream(), run.startsAt(), window.end()) : !spansAStall,
                        () -> run.sql() + " at " + window.end() + (window.gap() ? " has" : " lacks") + " the mark");
            } else if (line instanceof ResultLine.Lost lost) {
                require(
                        history.isMarkedIn(run.stream(), run.startsAt(), lost.to()),
                        () -> run.name() + " gave " + lost);
            } else if (line instanceof ResultLine.Progress progress) {
                require(due.floorKey(progress.time()) == null, () -> run.sql() + " skips " + due.firstEntry());
            } else if (line instanceof ResultLine.Stopped stopped) {
                require(mayStop(run, stopped, history), () -> run.sql() + ": " + stopped.message());
                return;
            }
        }
    }

    private static boolean mayStop(PatternRun run, ResultLine.Stopped stopped, History history) {
        Long droppedAt = history.patternEnds.get(run.name());
        long id = stopped.query().id();
        return stopped.message().contains("dropped")
                ? droppedAt != null
                        && history.stops.stream()
                                .anyMatch(stop -> stop.queryId() == id && Final.hadItsGrace(droppedAt, stop, history))
                : run.isGreedy() || history.stoppedOnFullDisks.contains(id);
    }
}
