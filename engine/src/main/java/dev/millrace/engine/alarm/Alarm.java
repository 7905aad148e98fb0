package dev.millrace.engine.alarm;

import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * One alarm's keys. For each result time in turn, its shard calls {@link #take} with every reading in order, and then {@link
 * #close}. It may leave out the times that have no reading and are before {@link #nextEnd}.
 */
public interface Alarm {
    long NEVER = Long.MAX_VALUE;

    /** Returns false if that changed nothing, not even a timer, so that it need not be closed. */
    boolean take(Readings readings);

    /** In place of {@link #take}, for the rows of a window that began before its query did. */
    default boolean takePartial(Readings readings) {
        return take(readings);
    }

    /** See {@link dev.millrace.engine.WindowShard#readPartialRows}. */
    default void readPartialRows(Leans rows) {}

    /** Whether it has a use for the rows of the partial window that ends here. */
    default boolean readsPartial(long end) {
        return true;
    }

    /** Runs the timers, and returns all that changed in the result that ends here. */
    Changes close(long end);

    /** No timer changes anything in a result that ends before this. */
    long nextEnd();

    /** How many keys it keeps something for. */
    int keyCount();

    /** A {@linkplain Readings#bitOf bit} for each key that it keeps something for, and perhaps more. */
    default long keyBits() {
        return keyCount() == 0 ? 0 : -1;
    }

    /** Whether a reading that neither raises nor clears would change nothing, whatever its key. */
    default boolean isSteady() {
        return false;
    }

    /** About what its keys and its changes so far keep alive. Cheap. */
    long retainedBytes();

    RaisedNow raised();

    /** Only those in these parts. A sequence has none. */
    default RaisedNow raised(Lookup.Parts parts) {
        return RaisedNow.NONE;
    }

    /** See {@link RaisedNow#heldBack}. */
    default int heldBack() {
        return 0;
    }

    /** After a restore: every result through this time has been given. */
    default void resumeAt(long time) {}

    /** Clears a raised key in the result that ends here, which has yet to be closed. */
    default void clearByHand(Bytes key, long end) {}

    /** Follows a change of rule. A hold goes on unless the reading that it rests on fails the new one. The block is for it to use. */
    default void judgeHoldsAgain(Readings block) {}

    /** What a change of rule did before {@link dev.millrace.engine.time.Edition#SEVENTH}: it takes each key off hold. */
    default void breakHolds() {}

    /** Its query has ended, stopped or been shed. */
    default void release() {}

    /** Called after a close. */
    void write(ByteWriter out);

    void read(ByteReader in);
}
