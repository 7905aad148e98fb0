package dev.millrace.records;

/** What makes a request count once, beyond its producer's number. The sequencer judges it, for the request's stream. */
public sealed interface Condition permits Condition.Unseen, Condition.Move, Condition.Ask {
    /**
     * The rows are left out if the stream has lately taken a body with this 128-bit fingerprint. It is for senders that
     * have no numbers, so the request's sequence number is ignored.
     */
    record Unseen(long high, long low) implements Condition {}

    /**
     * The rows are taken, and the source's position becomes {@code to}, only if that is now {@code from}. Otherwise the
     * request fails with {@link ErrorCode#POSITION_MOVED}. A position is any text, is empty at first, and is kept for as
     * long as the stream is.
     */
    record Move(String source, String from, String to) implements Condition {}

    /** Takes no rows. The acknowledgment gives the source's position. */
    record Ask(String source) implements Condition {}
}
