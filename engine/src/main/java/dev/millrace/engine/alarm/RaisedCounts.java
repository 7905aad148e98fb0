package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.AlarmRule;
import java.util.Arrays;

/** Conditions on how many keys another alarm has raised. Its readings are changes of the counts, and a count stands until its next one. */
abstract class RaisedCounts extends ConditionAlarm {
    private static final long JUDGING_WORK = 150;

    final Readings buffer;
    final Doubts doubts;
    /** How many counts a key has. */
    final int width;
    /** Nobody is given its results that end before this, so it only counts until then. */
    final long firstEnd;

    /** When to judge every key: at the start, and under a new rule. */
    long reviewAt;

    long resumedAt;
    long tallyBytes;

    RaisedCounts(AlarmRule.OnCondition rule, int width, Readings buffer, Judge judge, Doubts doubts) {
        super(rule, new Changes(buffer.keys, false), judge);
        this.buffer = buffer;
        this.doubts = doubts;
        this.width = width;
        firstEnd = reviewAt = doubts.startsFrom() + 1;
    }

    /** Takes how much one row changes its key's counts. */
    abstract void takeChange(Readings readings, int row, long[] change);

    @Override
    final void take(Readings readings, int row, boolean raises) {
        // The block was judged as if its changes were counts, so its faults are none.
        judge.takeFaults();
        long[] change = new long[width];
        Arrays.setAll(change, count -> readings.batch.column(rule.keyCount() + count).longs[row]);
        takeChange(readings, row, change);
    }

    /** Whether these counts meet the condition that would change the key. It leaves them in the buffer. */
    final boolean wouldChange(Key key, boolean isRaised, long[] counts, long end) {
        judge.effort.spend(JUDGING_WORK);
        buffer.showCounts(key, counts, end);
        boolean raises = judge.meets(rule.raise(), buffer, 0);
        return isRaised ? !raises && judge.meets(rule.clear(), buffer, 0) : raises;
    }

    @Override
    final long dueAt(KeyState state) {
        return state.since + holdMs(state);
    }

    @Override
    final boolean begin(Readings readings) {
        return false;
    }

    @Override
    final boolean wantsQuietKeys(Readings readings) {
        return true;
    }

    @Override
    public void resumeAt(long time) {
        resumedAt = time;
    }

    @Override
    public final void judgeHoldsAgain(Readings block) {
        reviewAt = Math.max(firstEnd, resumedAt + 1);
    }

    @Override
    public final long retainedBytes() {
        return super.retainedBytes() + tallyBytes;
    }
}
