package dev.millrace.engine.time.rules;

import dev.millrace.engine.time.Edition;

/** The rules that came with release 0.7.0. */
public enum Level10 implements NewRule {
    BACKFILLS_ARE_DATED,
    EPISODES_ARE_ALERTS_OF_THEIR_OWN,
    EXPECTED_SENDERS_ARE_LOGGED,
    INCOMPLETE_WINDOWS_ARE_BOUNDED,
    POINTS_GAIN_FIELDS,
    POINTS_GO_BY_THEIR_WRITERS_NUMBERS,
    READING_SPARES_NO_PRODUCER,
    REPLACEMENTS_HEED_EVERY_LOSS,
    SHARED_REPLAYS_ARE_HELD,
    STEPS_ARE_DIVISIBLE,
    TABLES_KEEP_COLUMNS_THAT_ARE_LEFT_OUT,
    UNUSED_TABLES_ARE_NOTED,
    VOTERS_NOTE_THEIR_STOPS,
    WITNESSED_LOSSES_REACH_THEIR_PROOF;

    @Override
    public Edition edition() {
        return Edition.TENTH;
    }
}
