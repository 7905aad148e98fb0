package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Notice;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** No progress passes a stall before the subscribers of a query with windows have a notice of it, and each notice has a cause in the ticks. It follows {@link Final}. */
final class ToldOfStalls implements Promise {
    /** A notice of a bend in time ends at a whole second. */
    private static final long ROUNDING_MS = 1000;

    /** An alert is told only of one whose marks last longer than this. */
    private static final long LONG_STALL_MS = 5000;

    @Override
    public void check(History history, Reference reference) {
        for (Session session : history.sessions) {
            if (!session.lines.isEmpty()) {
                session.cursors.forEach(cursor -> checkName(session, cursor, history));
            }
        }
    }

    private void checkName(Session session, Cursor cursor, History history) {
        List<Life> lives = history.livesOf(cursor.name());
        long after = Objects.requireNonNullElseGet(
                cursor.after(),
                () -> ((ResultLine.Progress) session.lines.get(0).line()).time());
        List<Gap> untold = new ArrayList<>();
        lives.stream()
                // A cursor has a life only once it has had all of the earlier ones, even if another query held its time
                // back.
                .filter(life -> life.startsAt() >= Objects.requireNonNullElse(cursor.life(), 0L))
                .filter(life -> life.spec().window() != null && !wasStopped(session, life))
                .forEach(life -> stallsOf(life, history)
                        .map(stall -> new Gap(
                                Math.max(stall.from(), Math.max(after, life.startsAt())),
                                Math.min(stall.to(), life.endsAt())))
                        .filter(stall -> stall.from() < stall.to())
                        .forEach(untold::add));
        for (Session.Heard heard : session.lines) {
            Notice notice = heard.line().noticeFor(cursor.name()).orElse(null);
            if (notice != null) {
                require(
                        lives.stream()
                                .anyMatch(life -> hasCause(notice, life, history) || isOfJoin(notice, life, history)),
                        () -> cursor.name() + " in " + session + " got " + notice + " with no cause");
                untold.replaceAll(stall -> notice.covers(stall.from()) ? new Gap(notice.to(), stall.to()) : stall);
                untold.removeIf(stall -> stall.from() >= stall.to());
            } else if (heard.line() instanceof ResultLine.Progress progress) {
                require(
                        untold.stream().allMatch(stall -> stall.from() >= progress.time()),
                        () -> cursor.name() + " in " + session + ": " + progress + " passes one of " + untold);
            }
        }
    }

    private static boolean wasStopped(Session session, Life life) {
        return session.lines.stream()
                .anyMatch(heard -> heard.line() instanceof ResultLine.Stopped stopped
                        && stopped.query().startsAt() == life.startsAt());
    }

    private static Stream<Gap> stallsOf(Life life, History history) {
        Integer streamId = history.streamIds.get(life.spec().stream().name());
        return Stream.concat(
                history.marks.entrySet().stream().map(mark -> new Gap(mark.getKey(), mark.getValue())),
                history.delays.stream()
                        .filter(delay -> Objects.equals(streamId, delay.streamId()))
                        .map(delay -> delay.span()));
    }

    /** The query joins a table, or expects its keys, which changed at the notice's end, while some stream or table was delayed. */
    private static boolean isOfJoin(Notice notice, Life life, History history) {
        long lastSecond = notice.to() - ROUNDING_MS;
        return notice.cause() == Notice.Cause.DELAYED
                && life.spec().readsTable()
                && history.joinDelays.stream().anyMatch(joins -> joins.span().to() == notice.to())
                && history.joinDelays.stream()
                        .anyMatch(joins -> joins.span().from() <= notice.from()
                                && notice.from() <= joins.span().to())
                && history.delays.stream()
                        .anyMatch(delay -> delay.span().from() < notice.to()
                                && lastSecond < delay.span().to());
    }

    private static boolean endsLongStall(Notice notice, Life life, History history) {
        long earlier = notice.to() - LONG_STALL_MS;
        return notice.from() < earlier || history.isMarkedIn(life.spec().stream(), earlier - ROUNDING_MS, earlier);
    }

    private static boolean hasCause(Notice notice, Life life, History history) {
        return switch (notice.cause()) {
            case LATE, REJECTED -> false;
            case LOST -> history.hasDoubtIn(notice.from(), notice.to());
            case DELAYED ->
                (life.spec().window() != null || life.spec().alarm() != null || endsLongStall(notice, life, history))
                        && (history.isMarkedIn(life.spec().stream(), notice.from() - ROUNDING_MS, notice.from() + 1)
                                || history.earlierDelays.stream()
                                        .anyMatch(earlier -> earlier.span().from() == notice.from()
                                                && Objects.equals(
                                                        earlier.streamId(),
                                                        history.streamIds.get(life.spec().stream()
                                                                .name()))))
                        && history.isMarkedIn(life.spec().stream(), notice.to() - ROUNDING_MS, notice.to());
        };
    }
}
