package dev.millrace.engine.pattern;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.plan.RowPattern.Skip;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes one key's attempts over one row.
 *
 * <p>Two attempts at one instruction, whose conditions would read the same tallies, have the same future. So only the preferred one is kept.
 * Where matches cannot overlap, that holds even if they began at different rows, unless the later one has more time left.
 */
final class Stepper {
    private static final long ATTEMPT_WORK = 40;
    private static final long INSTRUCTION_WORK = 15;

    private record Future(int instruction, List<Bytes> tallies) {}

    final RowJudge judge;
    private final RowPattern pattern;
    private final Program program;
    private final PatternWorkspace work;
    private final boolean skipsWholeMatches;

    private List<Attempt> moved = List.of();
    private Set<Future> futures = Set.of();

    /** Of the attempts that the row in hand has made so far. */
    private long movedBytes;

    Stepper(RowPattern pattern, RowJudge judge, PatternWorkspace work) {
        this.pattern = pattern;
        this.judge = judge;
        this.work = work;
        program = new Program(pattern.whole());
        skipsWholeMatches = pattern.skip().kind() == Skip.Kind.PAST_LAST_ROW;
    }

    long retainedBytes() {
        return program.retainedBytes() + movedBytes;
    }

    /** The track's attempts after this row of the block. */
    List<Attempt> step(Track track, StepRows rows, int row, boolean mayBegin) {
        judge.takeInHand(rows.batch, row);
        long position = track.position++;
        moved = new ArrayList<>(track.attempts.size() + 2);
        moved.addAll(track.attempts);
        if (mayBegin) {
            forgetFutures();
            spread(
                    new Attempt(
                            program.start, position, rows.times[row], rows.reaches[row], Attempt.NOWHERE, judge.blank),
                    position);
        }
        List<Attempt> waiting = moved;
        moved = new ArrayList<>(waiting.size() + 1);
        Attempt previous = null;
        long finishedStart = Attempt.NOWHERE;
        for (Attempt attempt : waiting) {
            // A match ends the attempts that it is preferred to. If it is ousted in turn, that is by one that covers
            // its rows too.
            if (finishedStart != Attempt.NOWHERE && (skipsWholeMatches || attempt.start == finishedStart)) {
                continue;
            }
            if (previous == null || !areRivals(previous, attempt)) {
                forgetFutures();
            }
            previous = attempt;
            if (attempt.isDone()) {
                moved.add(attempt);
            } else if (take(attempt, position)) {
                finishedStart = attempt.start;
            }
        }
        List<Attempt> all = moved;
        moved = List.of();
        futures = Set.of();
        movedBytes = 0;
        return all;
    }

    private boolean areRivals(Attempt earlier, Attempt later) {
        return earlier.start == later.start
                || (skipsWholeMatches && (pattern.withinMs() == 0 || earlier.startTime == later.startTime));
    }

    private void forgetFutures() {
        work.beginWalk(program.size());
        futures = judge.hasDecidingTallies() ? new HashSet<>() : Set.of();
    }

    /** Returns whether the row ends a match. */
    private boolean take(Attempt attempt, long position) {
        work.effort.spend(ATTEMPT_WORK);
        int variable = program.variableOf(attempt.instruction);
        Bytes[] tallies = judge.take(variable, attempt.tallies, position);
        if (tallies == null) {
            return false;
        }
        Skip skip = pattern.skip();
        boolean isTarget = (skip.variables() & (1L << variable)) != 0
                && (skip.kind() == Skip.Kind.TO_LAST || attempt.resume == Attempt.NOWHERE);
        return spread(
                attempt.movedTo(program.next(attempt.instruction), isTarget ? position : attempt.resume, tallies),
                position);
    }

    /** Follows the forks from the attempt's instruction, the preferred way first. Returns whether it came to the end, where it stops. */
    private boolean spread(Attempt from, long position) {
        List<Bytes> deciding = judge.hasDecidingTallies() ? judge.decidingAmong(from.tallies) : List.of();
        if (!deciding.isEmpty()) {
            work.beginWalk(program.size());
        }
        for (work.stack.push(from.instruction);
                !work.stack.isEmpty();
                work.effort.add(INSTRUCTION_WORK * (1L + deciding.size()))) {
            int instruction = work.stack.popInt();
            if (instruction == Program.DONE) {
                work.stack.clear();
                keep(from.movedTo(instruction, resumeAfter(from, position), from.tallies));
                return true;
            } else if (!work.visit(instruction)) {
                continue;
            }
            if (program.isFork(instruction)) {
                work.stack.push(program.fallback(instruction));
                work.stack.push(program.next(instruction));
            } else if (deciding.isEmpty() || futures.add(new Future(instruction, deciding))) {
                keep(from.movedTo(instruction, from.resume, from.tallies));
            }
        }
        return false;
    }

    /** The standard makes it an error to skip to a row that is missing, or to the match's first. A standing query goes on instead. */
    private long resumeAfter(Attempt match, long lastPosition) {
        boolean isPastAll = match.resume == Attempt.NOWHERE && pattern.skip().kind() != Skip.Kind.TO_NEXT_ROW;
        return isPastAll ? lastPosition + 1 : Math.max(match.resume, match.start + 1);
    }

    private void keep(Attempt attempt) {
        moved.add(attempt);
        movedBytes += attempt.retainedBytes();
    }
}
