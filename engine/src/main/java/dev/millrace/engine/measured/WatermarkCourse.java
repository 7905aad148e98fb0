package dev.millrace.engine.measured;

import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.Watermark;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When one stream's watermark passes which ends. */
final class WatermarkCourse {
    /** Before the sixth edition, a span that one slice joins could cover another's rows. So they join only one that is this long. */
    private static final long SLICES_JOIN_MS = 5 * 60_000;

    /** Where a watermark that follows the data moves next, by when. */
    final NavigableMap<Long, Long> moves = new TreeMap<>();

    private final Watermark rule;
    private final Holds holds;
    private final RuleChange rules;
    private final boolean hasAllKeys;

    /** Where the latest move of a watermark that follows the data goes, once the empty windows on its way are told as one. */
    private long joinedThrough;

    WatermarkCourse(Watermark rule, Holds holds, RuleChange rules, boolean hasAllKeys) {
        this.rule = rule;
        this.holds = holds;
        this.rules = rules;
        this.hasAllKeys = hasAllKeys;
    }

    /** The watermark at a time that has yet to be advanced past, given where it is now. */
    long at(long time, long present) {
        if (!rule.followsData()) {
            return rule.behind(holds.clockAt(time));
        }
        Map.Entry<Long, Long> move = moves.floorEntry(time);
        return move != null ? move.getValue() : present;
    }

    /** For a watermark that follows the clock. */
    long timeThatCloses(long end) {
        return holds.timeThatReaches(end + rule.delayMs());
    }

    /** For one that follows the data. */
    void beginMove(long to, long time) {
        joinedThrough = rules.appliesToClose(Level3.WINDOWS_OF_ONE_MOVE_CLOSE_TOGETHER, time) ? to : 0;
    }

    /** How far the windows go that close at the same moment as the one with this end. */
    long lastClosingWith(long end) {
        if (rule.followsData()) {
            return Math.max(end, joinedThrough);
        }
        long time = timeThatCloses(end);
        long last = time - rule.delayMs();
        boolean joins = hasAllKeys
                || rules.appliesToClose(Level6.SLICES_CLOSE_WINDOWS_TOGETHER, time)
                || last - end > SLICES_JOIN_MS;
        return joins && rules.appliesToClose(Level3.WINDOWS_OF_ONE_MOVE_CLOSE_TOGETHER, time) ? last : end;
    }
}
