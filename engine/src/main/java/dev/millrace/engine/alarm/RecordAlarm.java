package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.AlarmRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;

/** Conditions on records. A reading stands until the key's next one, so a hold can end by its timer alone. */
final class RecordAlarm extends ConditionAlarm {
    private final HoldClock clock;

    RecordAlarm(AlarmRule.OnCondition rule, KeyFormat keys, Judge judge, HoldClock clock) {
        super(rule, keys, judge);
        this.clock = clock;
    }

    @Override
    long timeOf(Readings readings, int row) {
        return clock.timeOf(readings, row);
    }

    @Override
    long dueAt(KeyState state) {
        return clock.dueAt(state.since, holdMs(state));
    }

    @Override
    void catchUp(KeyState state, long time) {
        if (dueAt(state) < time) {
            change(state, dueAt(state));
        }
    }

    @Override
    void catchUpAll(long end) {
        if (raising.isEmpty() && clearing.isEmpty()) {
            return;
        }
        long reached = clock.reached(end);
        List<KeyState> over = new ArrayList<>();
        for (NavigableSet<KeyState> onHold : List.of(raising, clearing)) {
            for (KeyState state : onHold) {
                if (dueAt(state) >= reached) {
                    break;
                }
                over.add(state);
            }
        }
        over.sort(Comparator.comparingLong(this::dueAt).thenComparing(state -> state.key));
        over.forEach(state -> change(state, dueAt(state)));
    }

    @Override
    public long nextEnd() {
        return Math.min(nextEndOf(raising), nextEndOf(clearing));
    }

    private long nextEndOf(NavigableSet<KeyState> onHold) {
        return onHold.isEmpty() ? NEVER : clock.endThatPasses(dueAt(onHold.first()));
    }
}
