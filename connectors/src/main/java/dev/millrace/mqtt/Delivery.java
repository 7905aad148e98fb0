package dev.millrace.mqtt;

import dev.millrace.connector.Outage;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Target;
import dev.millrace.mqtt.Bookmark.Receipt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has each message of one connection saved once, and tells of those that the packet ids show to be missing.
 *
 * <p>A broker resends what is unacknowledged, in order, under the same ids. The last saved message's acknowledgment is held back until a
 * later one is saved, or the broker has confirmed all before it. So a new connection either brings that message, or brings no saved one.
 * See journal/bugs/g3-mqtt-messages-count-twice.md for what MQTT promises of this.
 */
final class Delivery {
    /** Where messages go. */
    interface Ledger {
        Bookmark bookmark();

        /** The cluster's time at the last save. */
        long savedAt();

        /** Saves both or neither. With nothing new, it shows the other copies that this one is alive. */
        void save(List<Message> messages, Bookmark next);

        /** All that the broker had sent by this time is saved, also at QoS 0. */
        void onHeardAsOf(long time);

        /** Of messages after the bookmark. */
        void tellOfLoss(String what);

        void tell(String what);

        /** No other copy takes over while this waits. */
        <T> T whileWaiting(Supplier<T> wait);
    }

    /** MQTT marks no end of what is resent. To give up too soon would repeat a message, and never lose one. */
    private static final int QUIET_TAKES = 12;

    private final Feed feed;
    private final Ledger ledger;
    private final Receipts receipts;

    /** By packet id, the fingerprint of the newest message that was first sent on this connection. */
    private final long[] firstSent = new long[Message.MOST_ID + 1];

    private @Nullable Resumption resumption;
    private int quietTakes;
    private boolean hasNumbered;

    /** Skipped ids that have yet to be told of. */
    private long missing;

    private long reportCoversUntil;

    /** By the cluster's clock, a time at which the broker had no message waiting that is not saved by now. */
    private long caughtUpAt;

    /** A time before the last quiet take, and how many pings had been sent by that take. */
    private long quietAt;

    private long pingsWhenQuiet;

    /** A time before some take, and how many pings had been sent by that take. */
    private long askedAt;

    private long pingsWhenAsked = -1;

    /** Since when no batch has been of a backlog, and how many messages have come. */
    private long keepsUpSince;

    private long keptUpWith;
    private long sendsBeforeKeepingUp;

    Delivery(Feed feed, Ledger ledger) {
        this.feed = feed;
        this.ledger = ledger;
        receipts = new Receipts(feed);
        resumption = ledger.bookmark().receipt() == Receipt.SETTLED ? null : new Resumption(ledger.bookmark());
    }

    /** Saves one batch. Returns whether the broker has nothing left to send. */
    boolean step() {
        long takenAfter = ledger.savedAt();
        Feed.Taken taken = feed.take(SoleWriter.SIGN_OF_LIFE_MS);
        receipts.onAnswered(taken.answeredPings());
        if (!taken.isQuiet() || !taken.messages().isEmpty()) {
            saveNew(taken.messages());
        }
        if (taken.isAll() && taken.answeredPings() > pingsWhenAsked) {
            // A message may have lain in a buffer for long after the link ended. Only the answer to a later ping shows
            // that it lived.
            ledger.onHeardAsOf(askedAt);
            askedAt = takenAfter;
            pingsWhenAsked = taken.sentPings();
        }
        if (!taken.isQuiet()) {
            return false;
        } else if (resumption != null && ++quietTakes < QUIET_TAKES) {
            saveNew(List.of());
            // After a restart, Mosquitto resends only a window of what it had in flight.
            receipts.send(resumption.takeFew());
        } else if (resumption != null) {
            giveUp(resumption);
        } else if (receipts.holdsOne()) {
            release();
        } else {
            tellOfMissing(true);
            noteQuiet(taken.answeredPings());
            ledger.save(List.of(), ledger.bookmark().with(Receipt.SETTLED));
            return true;
        }
        return false;
    }

    /** Leaves nothing that is saved unacknowledged, if it can. The session may go on under a release that knows no bookmark. */
    void stop() {
        tellOfMissing(true);
        if (receipts.confirm() && receipts.holdsOne()) {
            release();
        }
    }

    private void saveNew(List<Message> messages) {
        List<Message> batch = new ArrayList<>();
        BitSet ids = new BitSet();
        for (Message message : messages) {
            if (message.isKeptByBroker()) {
                if (isRepeat(message)) {
                    continue;
                }
                if (ids.get(message.packetId())) {
                    save(batch);
                    batch = new ArrayList<>();
                    ids.clear();
                }
                ids.set(message.packetId());
            }
            batch.add(message);
        }
        save(batch);
    }

    private boolean isRepeat(Message message) {
        if (resumption != null && isSaved(message, resumption)) {
            return true;
        }
        // A broker of MQTT 3.1.1 may also resend on the same connection, when an acknowledgment is slow.
        if (message.isResent()) {
            return firstSent[message.packetId()] == message.fingerprint();
        }
        firstSent[message.packetId()] = message.fingerprint();
        return false;
    }

    private boolean isSaved(Message message, Resumption search) {
        quietTakes = 0;
        Resumption.Verdict verdict = search.judge(message);
        if (verdict == Resumption.Verdict.BEYOND) {
            giveUp(search);
            return false;
        } else if (verdict == Resumption.Verdict.FOUND) {
            resumption = null;
            if (ledger.bookmark().receipt() == Receipt.SENT
                    && !ledger.bookmark().idsRise()) {
                ledger.tell("A message of " + message.topic() + " may count twice. It has the content and the packet id"
                        + " of the one before, and this broker uses ids again at once");
                return false;
            }
            receipts.sendAllButLast(search.takeRest());
        }
        return true;
    }

    /** The messages that were passed may be new after all. The next connection brings those that are still unacknowledged. */
    private void giveUp(Resumption search) {
        resumption = null;
        if (search.hasPassedAny()) {
            ledger.tellOfLoss(
                    "The broker no longer has the last message that was saved. That has expired, or the broker has"
                            + " restarted from an older save. So messages may be lost, and those before it may count twice");
            ledger.save(List.of(), ledger.bookmark().afreshAt(ledger.bookmark().completeAt()));
            ledger.save(
                    search.taken(), ledger.bookmark().afreshAt(ledger.bookmark().completeAt()));
            throw new Outage("the broker resent other messages than were expected");
        }
    }

    /** No two of them have one packet id. */
    private void save(List<Message> batch) {
        long[] fingerprints = batch.stream()
                .filter(Message::isKeptByBroker)
                .mapToLong(Message::fingerprint)
                .toArray();
        if (fingerprints.length == 0) {
            ledger.save(batch, ledger.bookmark());
            return;
        }
        long last = fingerprints[fingerprints.length - 1];
        if (receipts.standInWayOf(last)) {
            confirm();
            release();
            confirm();
        }
        boolean idsRise = checkIds(fingerprints);
        notePace(batch);
        Bookmark before = ledger.bookmark();
        ledger.save(
                batch,
                new Bookmark(
                        before.count() + fingerprints.length,
                        last,
                        Receipt.HELD,
                        receipts.reachAfter(fingerprints),
                        idsRise,
                        Math.max(before.completeAt(), caughtUpAt)));
        receipts.sendAllButLast(fingerprints);
        tellOfMissing(false); // The cluster may have stalled since the save before.
    }

    /** Only once the broker has confirmed every earlier acknowledgment. */
    private void release() {
        ledger.save(List.of(), ledger.bookmark().with(Receipt.SENT));
        receipts.sendHeld();
    }

    private void confirm() {
        if (!ledger.whileWaiting(receipts::confirm)) {
            feed.finish();
            throw new Outage("a pause in which the broker took the acknowledgments of a long backlog");
        }
    }

    /** Tells of the ids that are missing. Returns whether the broker still seems to count upwards. */
    private boolean checkIds(long[] fingerprints) {
        boolean idsRise = ledger.bookmark().idsRise();
        int lastId = ledger.bookmark().lastId();
        for (long fingerprint : fingerprints) {
            int id = Message.idIn(fingerprint);
            int skipped = lastId == 0 ? 0 : Message.stepsBetween(lastId, id) - 1;
            if (skipped == 0) {
                idsRise |= id > Link.RECEIVE_MAXIMUM;
            } else if (hasNumbered && (id == 1 || id == lastId)) {
                idsRise =
                        false; // It takes the ids that have become free, and so never needs more than may be in flight.
            } else if (idsRise && id == 1) {
                ledger.tellOfLoss("The broker has begun its packet ids again, so it may have lost the session, with any"
                        + " messages that were waiting in it");
            } else if (idsRise) {
                missing += skipped;
            }
            lastId = id;
            hasNumbered = true;
        }
        tellOfMissing(false);
        return idsRise;
    }

    /** A report covers the next second too. One for each batch would slow a connector that is behind already. */
    private void tellOfMissing(boolean isIdle) {
        if (missing > 0 && (isIdle || ledger.savedAt() >= reportCoversUntil)) {
            ledger.tellOfLoss("The broker has skipped " + missing + " packet ids. It has dropped at least so many"
                    + " messages, as when its queue is full, or it has restarted from an older save");
            missing = 0;
            reportCoversUntil = ledger.savedAt() + Target.REPORT_COVERS_MS;
        }
    }

    /** A dead link is quiet too. Only the answer to a later ping shows that the broker had nothing. */
    private void noteQuiet(long answeredPings) {
        if (answeredPings > pingsWhenQuiet) {
            caughtUpAt = Math.max(caughtUpAt, quietAt);
        }
        quietAt = ledger.savedAt();
        pingsWhenQuiet = answeredPings;
    }

    /** Under a steady load the broker is never quiet. What it had in flight has come once it answers a later ping, and the rest of its queue is taken to be shorter than one round of ids. */
    private void notePace(List<Message> batch) {
        boolean isOfBacklog = batch.size() >= Link.RECEIVE_MAXIMUM / 2
                || batch.stream().mapToLong(Message::bytes).sum() >= Inbox.BATCH_BYTES;
        keptUpWith += batch.size();
        if (isOfBacklog || (keptUpWith > Message.MOST_ID && receipts.confirmedSends() > sendsBeforeKeepingUp)) {
            caughtUpAt = isOfBacklog ? caughtUpAt : Math.max(caughtUpAt, keepsUpSince);
            keepsUpSince = ledger.savedAt();
            keptUpWith = 0;
            sendsBeforeKeepingUp = receipts.sends();
        }
    }
}
