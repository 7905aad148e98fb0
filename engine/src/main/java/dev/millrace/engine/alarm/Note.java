package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.AlarmAction;

/** What operators have done to one key. A shelf outlasts the raise with this {@code at}. The rest is about that raise alone. */
record Note(long raisedAt, long acknowledgedAt, long shelvedUntil, boolean clears) {
    static final long NONE = 0;
    static final Note BLANK = new Note(Long.MIN_VALUE, NONE, NONE, false);

    Note about(long otherRaisedAt) {
        return otherRaisedAt == raisedAt ? this : new Note(otherRaisedAt, NONE, shelvedUntil, false);
    }

    Note after(AlarmAction action, long time) {
        return switch (action.kind()) {
            case ACKNOWLEDGE ->
                new Note(raisedAt, acknowledgedAt == NONE ? time : acknowledgedAt, shelvedUntil, clears);
            case SHELVE ->
                new Note(raisedAt, acknowledgedAt, action.forMs() == 0 ? NONE : time + action.forMs(), clears);
            case CLEAR -> new Note(raisedAt, acknowledgedAt, shelvedUntil, true);
        };
    }

    boolean saysAnythingAt(long time) {
        return acknowledgedAt != NONE || shelvedUntil > time || clears;
    }
}
