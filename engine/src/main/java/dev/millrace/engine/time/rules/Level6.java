package dev.millrace.engine.time.rules;

import dev.millrace.engine.time.Edition;

/** The rules that came with release 0.3.0 with data format 6. */
public enum Level6 implements NewRule {
    A_LOSS_OUTLASTS_A_HANDOVER,
    A_LOST_END_IS_AUDITED,
    A_STREAMS_PRODUCERS_ARE_TRACKED,
    DOUBTED_WINDOWS_ARE_TOLD,
    GAPS_ARE_TRACED_THROUGH_CONDITIONS,
    JOINED_LOSSES_KEEP_THEIR_FIRST_END,
    JUMPS_OF_TIME_CAN_BE_CHAINED,
    LOSSES_ARE_TOLD_IN_ORDER,
    LOST_LINES_BEGIN_WITH_THEIR_QUERY,
    MARKS_PASS_THROUGH_QUIET_ALARMS,
    NEW_QUERIES_ARE_TOLD_OF_MISSED_LOSSES,
    REFUSALS_FOR_ROOM_ARE_REMEMBERED,
    SLICES_CLOSE_WINDOWS_TOGETHER,
    THE_AUDIT_OMITS_INTERNAL_NAMES,
    UNHELD_WATERMARKS_ARE_LOGGED;

    @Override
    public Edition edition() {
        return Edition.SIXTH;
    }
}
