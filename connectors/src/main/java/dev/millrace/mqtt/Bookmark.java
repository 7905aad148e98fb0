package dev.millrace.mqtt;

import dev.millrace.connector.ConnectorFailure;
import java.util.HexFormat;

/**
 * How far a session's messages are saved. It is stored together with their rows. Messages of QoS 0 play no part in it.
 *
 * @param count the number of the last saved message. No two messages get the same
 * @param last that message's fingerprint, or 0
 * @param completeAt by the cluster's clock. Whatever follows the last message was published after this
 */
record Bookmark(long count, long last, Receipt receipt, Unconfirmed unconfirmed, Numbering numbering, long completeAt) {
    /** What has become of the last message's acknowledgment. */
    enum Receipt {
        /** It has not been sent, so the broker will send that message again, and gives its id to no other. */
        HELD,

        /** The broker has had all the earlier ones, and may have had this one. */
        SENT,

        /** No saved message is expected again. */
        SETTLED
    }

    /** What the broker has shown of how it gives out packet ids. */
    enum Numbering {
        /** They have risen so far, but it may yet take a free one, or begin at 1 on the next connection. */
        UNTRIED,

        /** They rise by one, and go on from one connection to the next. */
        LASTING,

        /** It takes the ones that have become free. */
        REUSED
    }

    static final Bookmark NONE = new Bookmark(0, 0, Receipt.SETTLED, Unconfirmed.NONE, Numbering.UNTRIED, 0);

    /** More than are ever read and not yet saved. */
    private static final long UNSAVED_NUMBERS = 1 << 20;

    private static final long MOST_MESSAGES_A_MS = 100_000;

    /** Release 0.5.0 wrote only the text, and so the proofs may be empty. */
    static Bookmark parse(String text, String proofs) {
        if (!text.matches("\\d{1,18} \\p{XDigit}{16} (HELD|SENT|SETTLED) \\d{1,18} (true|false) \\d{1,18}")
                || !proofs.matches("([L-]" + Unconfirmed.FORM + ")?")) {
            throw new ConnectorFailure(
                    "something else has set this session's position, to '" + (text + " " + proofs).strip() + "'");
        }
        String[] parts = text.split(" ", -1);
        Numbering rising = proofs.startsWith("L") ? Numbering.LASTING : Numbering.UNTRIED;
        return new Bookmark(
                Long.parseLong(parts[0]),
                HexFormat.fromHexDigitsToLong(parts[1]),
                Receipt.valueOf(parts[2]),
                Unconfirmed.parse(Long.parseLong(parts[3]), proofs.isEmpty() ? "" : proofs.substring(1)),
                Boolean.parseBoolean(parts[4]) ? rising : Numbering.REUSED,
                Long.parseLong(parts[5]));
    }

    String text() {
        return count + " " + HexFormat.of().toHexDigits(last) + " " + receipt + " " + unconfirmed.reach() + " "
                + idsRise() + " " + completeAt;
    }

    String proofs() {
        return (numbering == Numbering.LASTING ? "L" : "-") + unconfirmed.text();
    }

    int lastId() {
        return Message.idIn(last);
    }

    /** Whether the broker seems to number messages one after another, so that a missing id is a missing message. */
    boolean idsRise() {
        return numbering != Numbering.REUSED;
    }

    /** Whether the next message's id will show if any are missing, or if the session has begun again. */
    boolean showsLosses() {
        return idsRise() && lastId() > 0 && lastId() < Message.MOST_ID;
    }

    /** For when the broker has confirmed all that this connection has acknowledged. It may have yet to resend what an earlier one saved. */
    Bookmark with(Receipt newReceipt, boolean lacksEarlier) {
        return new Bookmark(
                count, last, newReceipt, lacksEarlier ? Unconfirmed.UNKNOWN : Unconfirmed.NONE, numbering, completeAt);
    }

    /** For a session that has just begun, whose first message has the id 1. */
    Bookmark inNewSessionAt(long time) {
        return afreshAt(time, Message.MOST_ID, time);
    }

    /** For a session that release 0.4.0 or an earlier stream has used. Nothing shows when that had last caught up. */
    Bookmark inUnknownSessionAt(long time) {
        return afreshAt(time, 0, 0);
    }

    /** Its count goes by the time too, since release 0.4.0 overwrites a bookmark. */
    private Bookmark afreshAt(long time, long newLast, long newCompleteAt) {
        return new Bookmark(
                Math.max(count + UNSAVED_NUMBERS, time * MOST_MESSAGES_A_MS),
                newLast,
                Receipt.SETTLED,
                Unconfirmed.NONE,
                idsRise() ? Numbering.UNTRIED : Numbering.REUSED,
                newCompleteAt);
    }
}
