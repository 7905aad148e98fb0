package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Outages;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;

/**
 * What an alarm on records in measured time says of the spells in which its watermark did not wait for rows that the cluster held up.
 * Such rows are late, so it never sees them. Its changes in a spell are marked, and at each whole second with none it tells of a loss.
 */
final class Blindness {
    private static final long SECOND = 1000;

    private final Holds spells;
    private final Outages outages;
    private final RuleChange rules;

    /** Each result through this time has been given. */
    private long judgedThrough;

    /** The ends of its last result, and of its last in a spell. */
    private long toldThrough;

    private long blindAt;

    Blindness(Holds spells, Outages outages, RuleChange rules, long startsAt) {
        this.spells = spells;
        this.outages = outages;
        this.rules = rules;
        judgedThrough = toldThrough = startsAt;
    }

    /** The next result that may have to tell of a loss. */
    long nextEnd() {
        long after = Math.max(judgedThrough, rules.time(Level3.BLIND_ALARMS_TELL_OF_A_LOSS));
        if (after >= spells.lastUntil()) {
            return Alarm.NEVER;
        }
        long edge = secondAfter(Math.max(after, outages.endOfGapAt(after) - 1));
        return spells.isHeldAt(edge)
                ? edge
                : edge > spells.lastUntil() ? Alarm.NEVER : secondAfter(spells.nextStart(edge));
    }

    boolean isBlindAt(long end) {
        return spells.isHeldAt(end) && rules.appliesToClose(Level3.BLIND_ALARMS_TELL_OF_A_LOSS, end);
    }

    /** For a result with no changes. The seconds inside a stall are told as one, after it. */
    boolean tellsOfLossAt(long end) {
        return end % SECOND == 0 && isBlindAt(end) && outages.endOfGapAt(end) == end;
    }

    long lossStart(long end) {
        return Math.max(
                Math.max(toldThrough, rules.time(Level3.BLIND_ALARMS_TELL_OF_A_LOSS)),
                outages.startOfGapAt(end - SECOND));
    }

    void onResult(long end, boolean wasGiven) {
        judgedThrough = end;
        if (wasGiven && rules.appliesToClose(Level3.BLIND_ALARMS_TELL_OF_A_LOSS, end)) {
            toldThrough = end;
            blindAt = isBlindAt(end) ? end : blindAt;
        }
    }

    /** Lost records are told of too, and no line may cover another. */
    void onLossTold(long end) {
        if (rules.appliesToClose(Level8.AN_ALARMS_LOST_LINES_NEVER_OVERLAP, end)) {
            toldThrough = Math.max(toldThrough, end);
        }
    }

    /** Whether what is raised at this time may still lack something that the alarm missed. */
    boolean lingersAt(long time) {
        return isBlindAt(time) || (blindAt > 0 && time < blindAt + Gap.NEXT_READING_MS);
    }

    void resumeAt(long time) {
        judgedThrough = Math.max(judgedThrough, time);
    }

    void write(ByteWriter out) {
        out.putUnsigned(toldThrough).putUnsigned(blindAt);
    }

    void read(ByteReader in) {
        toldThrough = in.getUnsigned();
        blindAt = in.getUnsigned();
    }

    private static long secondAfter(long time) {
        return time - Math.floorMod(time, SECOND) + SECOND;
    }
}
