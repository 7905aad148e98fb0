package dev.millrace.engine.alarm;

import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level2;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * When an alarm on records looks for keys that a table has shut out: in the result that ends when a change comes into force. The
 * keys that stuck under the old rules are found in the first result after those.
 */
public final class KeyReviews {
    private final KeyFilter filter;
    private final RuleChange rules;
    private long through;

    public KeyReviews(KeyFilter filter, RuleChange rules, long startsAt) {
        this.filter = filter;
        this.rules = rules;
        through = startsAt;
    }

    void passTime(long time) {
        through = Math.max(through, time);
    }

    long nextEnd() {
        if (rules.appliesToClose(Level2.KEYS_LEAVE_WITH_THEIR_TABLE_ROWS, through)) {
            return filter.nextChangeAfter(through);
        }
        return rules.time(Level2.KEYS_LEAVE_WITH_THEIR_TABLE_ROWS) == RuleChange.NOT_YET
                ? Alarm.NEVER
                : rules.time(Level2.KEYS_LEAVE_WITH_THEIR_TABLE_ROWS) + 1;
    }

    /** The kept keys that leave in the result that ends here, in order. */
    List<Key> leaving(long end, Predicate<Key> isKept, Supplier<List<Key>> all) {
        boolean due = nextEnd() <= end;
        boolean first = !rules.appliesToClose(Level2.KEYS_LEAVE_WITH_THEIR_TABLE_ROWS, through);
        passTime(end);
        return due ? filter.shutOut(first ? all.get() : filter.concerned(end, isKept, all), end) : List.of();
    }
}
