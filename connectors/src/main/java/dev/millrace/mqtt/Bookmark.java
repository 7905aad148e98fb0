package dev.millrace.mqtt;

import dev.millrace.connector.ConnectorFailure;
import java.util.HexFormat;

/**
 * How far a session's messages are saved. It is stored together with their rows. Messages of QoS 0 play no part in it.
 *
 * @param count the number of the last saved message. No two messages get the same
 * @param last that message's fingerprint, or 0
 * @param reach the saved messages that the broker may send again begin at most so many packet ids before the last
 * @param idsRise whether the broker seems to number messages one after another, so that a missing id is a missing message
 * @param completeAt by the cluster's clock. Whatever follows the last message was published after this
 */
record Bookmark(long count, long last, Receipt receipt, long reach, boolean idsRise, long completeAt) {
    /** What has become of the last message's acknowledgment. */
    enum Receipt {
        /** It has not been sent, so the broker will send that message again, and gives its id to no other. */
        HELD,

        /** The broker has had all the earlier ones, and may have had this one. */
        SENT,

        /** No saved message is expected again. */
        SETTLED
    }

    static final Bookmark NONE = new Bookmark(0, 0, Receipt.SETTLED, 0, true, 0);

    /** More than are ever read and not yet saved. */
    private static final long UNSAVED_NUMBERS = 1 << 20;

    private static final long MOST_MESSAGES_A_MS = 100_000;

    static Bookmark parse(String text) {
        if (!text.matches("\\d{1,18} \\p{XDigit}{16} (HELD|SENT|SETTLED) \\d{1,18} (true|false) \\d{1,18}")) {
            throw new ConnectorFailure("something else has set this session's position, to '" + text + "'");
        }
        String[] parts = text.split(" ", -1);
        return new Bookmark(
                Long.parseLong(parts[0]),
                HexFormat.fromHexDigitsToLong(parts[1]),
                Receipt.valueOf(parts[2]),
                Long.parseLong(parts[3]),
                Boolean.parseBoolean(parts[4]),
                Long.parseLong(parts[5]));
    }

    String text() {
        return count + " " + HexFormat.of().toHexDigits(last) + " " + receipt + " " + reach + " " + idsRise + " "
                + completeAt;
    }

    int lastId() {
        return Message.idIn(last);
    }

    /** Whether the next message's id will show if any are missing, or if the session has begun again. */
    boolean showsLosses() {
        return idsRise && lastId() > 0 && lastId() < Message.MOST_ID;
    }

    /** For when no message before the last can come again. */
    Bookmark with(Receipt newReceipt) {
        return new Bookmark(count, last, newReceipt, 0, idsRise, completeAt);
    }

    /** For a session that has just begun, whose first message has the id 1. */
    Bookmark inNewSessionAt(long time) {
        return new Bookmark(afreshAt(time).count, Message.MOST_ID, Receipt.SETTLED, 0, idsRise, time);
    }

    /** For a session that release 0.4.0 or an earlier stream has used. Nothing shows when that had last caught up. */
    Bookmark inUnknownSessionAt(long time) {
        return new Bookmark(afreshAt(time).count, 0, Receipt.SETTLED, 0, idsRise, 0);
    }

    /** For when the next packet id cannot be known. Its count goes by the time too, since release 0.4.0 overwrites a bookmark. */
    Bookmark afreshAt(long time) {
        return new Bookmark(
                Math.max(count + UNSAVED_NUMBERS, time * MOST_MESSAGES_A_MS), 0, Receipt.SETTLED, 0, idsRise, time);
    }
}
