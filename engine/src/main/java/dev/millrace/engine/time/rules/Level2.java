package dev.millrace.engine.time.rules;

import dev.millrace.engine.time.Edition;

/** The rules that came with release 0.2.0. */
public enum Level2 implements NewRule {
    ALARMS_READ_MARKED_WINDOWS,
    CASCADES_GO_IN_INSTALMENTS,
    EXPIRIES_ARE_LOGGED,
    HEAVY_QUERIES_FORK,
    KEYS_LEAVE_WITH_THEIR_TABLE_ROWS,
    QUIET_KEYS_ARE_JUDGED,
    READINGS_GO_BY_THEIR_STAMPS,
    STATEMENTS_HAVE_ROOM_FOR_MORE_PRODUCERS,
    WINDOWS_HAVE_NO_FIXED_LIMITS;

    @Override
    public Edition edition() {
        return Edition.SECOND;
    }
}
