package dev.millrace.engine.alarm;

import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import java.util.function.LongSupplier;

/**
 * What is in doubt of one query's input. An operator that {@linkplain dev.millrace.sql.plan.Doubt#remembers remembers} asks here about all that a
 * result rests on. Each {@code end} is that of the result.
 *
 * @param wholeFrom the input before this may lack rows, since the query or one under it had yet to begin
 * @param startsFrom where its own whole windows begin
 * @param doubtedBefore see {@link dev.millrace.engine.WindowShard#doubtStart}
 */
public record Doubts(
        Stretches marks,
        long wholeFrom,
        long startsFrom,
        LongSupplier doubtedBefore,
        boolean readsResults,
        RuleChange rules) {
    /** Whether a result is in doubt that rests on the input from this time on. */
    public boolean cover(long from, long end) {
        return marks.overlap(from, end) || isPartialAt(from, end);
    }

    public boolean isPartialAt(long time, long end) {
        return time < wholeFrom && doubtsWhatItMayHaveMissed(end);
    }

    /** Whether a key that has had no row since this time may only seem so, because a gap took its rows. */
    public boolean mayHideKey(long since, long end) {
        return marks.overlap(Math.max(startsFrom, since), end) && doubtsWhatItMayHaveMissed(end);
    }

    /** Whether to mark a session because it may have begun before the query. With no record before that, only a partial window can cut it short. */
    public boolean mayCutSession(long start, long couldStart) {
        return doubtedBefore.getAsLong() == 0 ? readsResults && start < startsFrom : couldStart < startsFrom;
    }

    /** Whether to tell of a match that failed on input from this time on. On a stream, the gap's notice does. */
    public boolean mayHideMatch(long from, long end) {
        return readsResults && marks.overlap(from, end) && doubtsWhatItMayHaveMissed(end);
    }

    /** Whether a counter's jump back to its peak is taken for use, if it has other steps of about that size. */
    public boolean weighsResets(long end) {
        return rules.appliesToClose(Level9.COUNTER_RESETS_ARE_WEIGHED, end);
    }

    public boolean doubtsWhatItMayHaveMissed(long end) {
        return rules.appliesToClose(Level8.SEQUENCES_DOUBT_WHAT_THEY_MAY_HAVE_MISSED, end);
    }
}
