package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.AlarmOrders;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Session;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A line has the mark {@code gap} just when the ticks give cause. It follows {@link Final}, so each line is a true one. */
final class Marked implements Promise {
    @Override
    public void check(History history, Reference reference) {
        Map<String, Map<Long, Reference.Result>> results = new HashMap<>();
        for (Session session : history.sessions) {
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Window window) {
                    String name = window.query().name().written();
                    Map<Long, Reference.Result> byEnd = results.computeIfAbsent(
                            name,
                            unused -> reference.results(name).stream()
                                    .collect(Collectors.toMap(Reference.Result::end, result -> result)));
                    require(
                            window.gap() == isDue(window, Objects.requireNonNull(byEnd.get(window.end())), history),
                            () -> name + " at " + window.end() + (window.gap() ? " has" : " lacks") + " the mark");
                }
            }
        }
    }

    private static boolean isDue(ResultLine.Window window, Reference.Result result, History history) {
        Life life = result.life();
        AlarmSpec alarm = life.spec().alarm();
        if (life.spec().window() != null) {
            return alarm != null
                    ? result.restsOnGap() || (window.gap() && history.hasDoubtIn(window.start(), window.end()))
                    : mayDiffer(life.spec(), Math.max(window.start(), life.startsAt()), window.end(), history);
        }
        if (history.hasDoubtIn(window.end() - 1, window.end())) {
            return true;
        }
        for (AlarmOrders.Applied applied : history.alarmOrders.of(life.spec().name(), life.startsAt())) {
            alarm = applied.after() < window.end() ? applied.order().rule() : alarm;
        }
        boolean hasTimers = alarm != null && (alarm.silence() || alarm.raiseMs() > 0 || alarm.clearMs() > 0);
        return result.restsOnGap() || (hasTimers && holdsRowsUp(history, life, window.end()));
    }

    private static boolean mayDiffer(QuerySpec query, long from, long to, History history) {
        return history.hasGapIn(from, to)
                || (history.isDelayedIn(query.stream(), from, to) && !history.hasLandedIn(query, from, to));
    }

    /** Whether the ticks tell of a spell that marks an alarm's timers in the result which ends here. */
    static boolean holdsRowsUp(History history, Life life, long end) {
        Integer streamId = history.streamIds.get(life.spec().stream().name());
        return history.isDelayedIn(life.spec().stream(), end - 1, end)
                || history.holdUps.stream()
                        .anyMatch(holdUp -> streamId != null
                                && holdUp.streamId() == streamId
                                && holdUp.time() < end
                                && end <= holdUp.startsBefore());
    }
}
