package dev.millrace.mqtt;

import java.util.List;

/** One connection's messages, and the way to acknowledge them. A broker that has answered a ping has read all that came before it. */
interface Feed {
    /**
     * What one wait has brought.
     *
     * @param isAll whether no message that has come is left waiting
     * @param isQuiet whether the wait has brought no message that the broker keeps, although every ping has been answered
     */
    record Taken(List<Message> messages, long sentPings, long answeredPings, boolean isAll, boolean isQuiet) {}

    /** Enough for one request. There are none after the wait, or when a ping has been answered. Throws why the connection ended. */
    Taken take(long waitMs);

    /** Acknowledges these messages in order, and returns the number of a ping that follows. */
    long acknowledge(long[] fingerprints);

    /** Waits for a ping's answer. False if that is behind more messages than can wait here. */
    boolean awaitAnswer(long ping);

    /** Ends the connection, once the broker has read every acknowledgment. */
    void finish();
}
