package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Notice;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Session;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * No progress passes a stall before the subscribers of a query with windows have a notice of it, nor the end of a long one before those of any
 * other query have. Each notice has a cause in the ticks. It follows {@link Final}.
 */
final class ToldOfStalls implements Promise {
    /** A notice of a bend in time ends at a whole second. */
    private static final long ROUNDING_MS = 1000;

    /** An alert is told only of one whose marks last longer than this. */
    private static final long LONG_STALL_MS = 5000;

    /** What is left to tell of a stall. Progress may not pass its start, or {@code notBefore} if that is later. */
    private record Owed(long from, long to, long notBefore) {
        Owed within(long start, long end) {
            return new Owed(Math.max(from, start), Math.min(to, end), notBefore);
        }

        boolean isTold() {
            return from >= to;
        }
    }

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
        List<Owed> untold = new ArrayList<>();
        lives.stream()
                // A cursor has a life only once it has had all of the earlier ones, even if another query held its time
                // back.
                .filter(life -> life.startsAt() >= Objects.requireNonNullElse(cursor.life(), 0L))
                .filter(life -> !wasStopped(session, life))
                .forEach(life -> owedTo(life, history)
                        .map(owed -> owed.within(Math.max(after, life.startsAt()), life.endsAt()))
                        .filter(owed -> !owed.isTold())
                        .forEach(untold::add));
        for (Session.Heard heard : session.lines) {
            Notice notice = heard.line().noticeFor(cursor.name()).orElse(null);
            if (notice != null) {
                require(
                        lives.stream()
                                .anyMatch(life -> hasCause(notice, life, history) || isOfJoin(notice, life, history)),
                        () -> cursor.name() + " in " + session + " got " + notice + " with no cause");
                untold.replaceAll(owed -> notice.covers(owed.from) ? owed.within(notice.to(), owed.to) : owed);
                untold.removeIf(Owed::isTold);
            } else if (heard.line() instanceof ResultLine.Progress progress) {
                require(
                        untold.stream().allMatch(owed -> Math.max(owed.from, owed.notBefore) >= progress.time()),
                        () -> cursor.name() + " in " + session + ": " + progress + " passes one of " + untold);
            }
        }
    }

    private static boolean wasStopped(Session session, Life life) {
        return session.lines.stream()
                .anyMatch(heard -> heard.line() instanceof ResultLine.Stopped stopped
                        && stopped.query().startsAt() == life.startsAt());
    }

    /** Only its end shows that a stall is long, and a life that ends sooner may have been left behind by then. */
    private static Stream<Owed> owedTo(Life life, History history) {
        if (life.spec().window() != null) {
            return stallsOf(life, history).map(stall -> new Owed(stall.from(), stall.to(), 0));
        }
        List<Gap> joined = new ArrayList<>();
        stallsOf(life, history).sorted(Comparator.comparingLong(Gap::from)).forEach(stall -> {
            int last = joined.size() - 1;
            if (last >= 0 && stall.from() <= joined.get(last).to()) {
                joined.set(last, joined.get(last).joinedWith(stall));
            } else {
                joined.add(stall);
            }
        });
        return joined.stream()
                .filter(stall -> stall.to() - stall.from() > LONG_STALL_MS && stall.to() <= life.endsAt())
                .map(stall -> new Owed(stall.from(), stall.to(), stall.to()));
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
