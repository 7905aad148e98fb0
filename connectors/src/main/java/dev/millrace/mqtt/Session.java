package dev.millrace.mqtt;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * What a stream remembers of a session.
 *
 * <pre>position = topics "/" a random name for the last write "/" broker "/" bookmark "/" unkeptAt "/" connectedAt "/" losingSince "/" the bookmark's proofs "/" doubtedSince</pre>
 *
 * Release 0.4.0 wrote the first two, and reads only the first. Release 0.5.0 wrote and reads all but the last two.
 *
 * @param topics a digest of those that were last subscribed to, or "" if no session is known to exist
 * @param broker a digest of its address, or "" if none has been reached
 * @param unkeptAt by the cluster's clock, when it last had a live message of QoS 0, or 0
 * @param connectedAt by that clock, when a connection was last known to be alive
 * @param losingSince when a loss was told that may last until the topics are subscribed to again, or 0
 * @param doubtedSince from when messages may be lost, while a {@link BrokerWitness} has yet to rule that out or tell of it, or 0
 */
record Session(
        String topics,
        String broker,
        Bookmark bookmark,
        long unkeptAt,
        long connectedAt,
        long losingSince,
        long doubtedSince) {
    /** A device that publishes once a day is still expected. */
    private static final long EXPECTED_FOR_MS = TimeUnit.HOURS.toMillis(26);

    /** Every broker takes a client id of 23 letters and digits. */
    private static final int DIGEST_CHARS = 15;

    static Session parse(String position) {
        String[] parts = position.split("/", -1);
        return parts.length < 4
                ? new Session(parts[0], "", Bookmark.NONE, 0, 0, 0, 0)
                : new Session(
                        parts[0],
                        parts[2],
                        Bookmark.parse(parts[3], parts.length > 7 ? parts[7] : ""),
                        timeIn(parts, 4),
                        timeIn(parts, 5),
                        timeIn(parts, 6),
                        timeIn(parts, 8));
    }

    static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "")
                .substring(0, DIGEST_CHARS);
    }

    Session with(Bookmark next) {
        return new Session(topics, broker, next, unkeptAt, connectedAt, losingSince, doubtedSince);
    }

    Session with(String newTopics, String newBroker) {
        return new Session(newTopics, newBroker, bookmark, unkeptAt, connectedAt, losingSince, doubtedSince);
    }

    Session connectedAt(long time) {
        return new Session(topics, broker, bookmark, unkeptAt, Math.max(connectedAt, time), losingSince, doubtedSince);
    }

    Session withUnkeptAt(long time) {
        return new Session(topics, broker, bookmark, time, connectedAt, losingSince, doubtedSince);
    }

    Session losingSince(long time) {
        return new Session(topics, broker, bookmark, unkeptAt, connectedAt, time, doubtedSince);
    }

    Session doubtedSince(long time) {
        return new Session(topics, broker, bookmark, unkeptAt, connectedAt, losingSince, time);
    }

    /** No message that was published before this can be waiting at the broker. */
    long caughtUpAt() {
        return Math.max(bookmark.completeAt(), bookmark.receipt() == Bookmark.Receipt.SETTLED ? connectedAt : 0);
    }

    boolean expectsUnkept() {
        return unkeptAt > 0 && connectedAt - unkeptAt < EXPECTED_FOR_MS;
    }

    private static long timeIn(String[] parts, int at) {
        return parts.length > at && parts[at].matches("\\d{1,18}") ? Long.parseLong(parts[at]) : 0;
    }

    /** It differs each time, and fits the 256 characters of a position. */
    String newPosition() {
        return String.join(
                "/",
                topics,
                digestOf(UUID.randomUUID().toString()),
                broker,
                bookmark.text(),
                Long.toString(unkeptAt),
                Long.toString(connectedAt),
                Long.toString(losingSince),
                bookmark.proofs(),
                Long.toString(doubtedSince));
    }
}
