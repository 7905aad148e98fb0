package dev.millrace.mqtt;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * What a stream remembers of a session.
 *
 * <pre>position = topics "/" a random name for the last write "/" broker "/" bookmark "/" unkeptAt</pre>
 *
 * Release 0.4.0 wrote the first two, and reads only the first.
 *
 * @param topics a digest of those that were last subscribed to, or "" if no session is known to exist
 * @param broker a digest of its address, or "" if none has been reached
 * @param unkeptAt if the last connection has had a live message of QoS 0, the cluster's time just before its last save. Otherwise 0
 */
record Session(String topics, String broker, Bookmark bookmark, long unkeptAt) {
    /** Every broker takes a client id of 23 letters and digits. */
    private static final int DIGEST_CHARS = 15;

    static Session parse(String position) {
        String[] parts = position.split("/", -1);
        return parts.length < 4
                ? new Session(parts[0], "", Bookmark.NONE, 0)
                : new Session(
                        parts[0],
                        parts[2],
                        Bookmark.parse(parts[3]),
                        parts.length > 4 && parts[4].matches("\\d{1,18}") ? Long.parseLong(parts[4]) : 0);
    }

    static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "")
                .substring(0, DIGEST_CHARS);
    }

    Session with(Bookmark next) {
        return new Session(topics, broker, next, unkeptAt);
    }

    Session withUnkeptAt(long time) {
        return new Session(topics, broker, bookmark, time);
    }

    /** It differs each time. */
    String newPosition() {
        return String.join("/", topics, UUID.randomUUID().toString(), broker, bookmark.text(), Long.toString(unkeptAt));
    }
}
