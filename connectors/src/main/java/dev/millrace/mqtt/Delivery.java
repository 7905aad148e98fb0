package dev.millrace.mqtt;

import dev.millrace.connector.Outage;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Target;
import dev.millrace.mqtt.Bookmark.Numbering;
import dev.millrace.mqtt.Bookmark.Receipt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has each message of one connection saved once, and tells of those that the packet ids show to be missing.
 *
 * <p>A broker resends what is unacknowledged. The last saved message's acknowledgment is held back until a later one is saved, or the
 * broker has confirmed all before it. So a new connection either brings that message, or brings no saved one. A message is acknowledged
 * only when it has been saved or a {@link Resumption} proves that it was. Any other is saved, with a notice if it may count twice.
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
    private final Turns turns = new Turns();

    /** By packet id, the fingerprint of the newest message that was first sent on this connection. */
    private final long[] firstSent = new long[Message.MOST_ID + 1];

    private final Resumption resumption;

    /** Null once the connection's first messages have been judged. */
    private @Nullable Resend resend = new Resend();

    private int quietTakes;

    /** Whether messages were passed over by their ids, and the last saved one has yet to follow them. */
    private boolean awaitsLast;

    /** How many resent messages were not proven to be saved. */
    private long unproven;

    private Numbering numbering;
    private int lastId;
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
        resumption = new Resumption(ledger.bookmark());
        receipts.setLacksEarlier(resumption.leavesAny());
        numbering = ledger.bookmark().numbering();
        lastId = ledger.bookmark().lastId();
    }

    /** Saves one batch. Returns whether the broker has nothing left to send. */
    boolean step() {
        long takenAfter = ledger.savedAt();
        Feed.Taken taken = feed.take(SoleWriter.SIGN_OF_LIFE_MS);
        receipts.onAnswered(taken.answeredPings());
        if (resend != null && needsGathering(resend, taken.messages())) {
            gather(resend, taken);
            return false;
        }
        boolean wasWaiting = turns.holdsAny();
        if (wasWaiting || !taken.isQuiet() || !taken.messages().isEmpty()) {
            saveNew(taken.messages(), taken.isQuiet());
        }
        if (wasWaiting || turns.holdsAny()) {
            return false;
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
        } else if (resumption.isOpen() && ++quietTakes < QUIET_TAKES) {
            ledger.save(List.of(), ledger.bookmark());
        } else if (resumption.isOpen()) {
            resumption.close();
            passOver(List.of());
        } else if (receipts.holdsOne()) {
            release();
        } else {
            tellOfMissing(true);
            noteQuiet(taken.answeredPings());
            ledger.save(List.of(), ledger.bookmark().with(Receipt.SETTLED, receipts.lacksEarlier()));
            return true;
        }
        return false;
    }

    /** Whether it keeps no message that it has taken for a later step. */
    boolean hasSavedAll() {
        return !turns.holdsAny() && (resend == null || resend.messages().isEmpty());
    }

    /** Leaves nothing that is saved unacknowledged, if it can. The session may go on under a release that knows no bookmark. */
    void stop() {
        tellOfMissing(true);
        if (receipts.confirm() && receipts.holdsOne()) {
            release();
        }
    }

    private boolean needsGathering(Resend first, List<Message> messages) {
        if (!first.messages().isEmpty()) {
            return true;
        }
        Message next =
                messages.stream().filter(Message::isKeptByBroker).findFirst().orElse(null);
        if (next == null) {
            return false;
        }
        // It had lower ids free, and went on from the last connection's all the same.
        boolean goesOn = !resumption.isOpen() && lastId > 0 && next.packetId() == lastId + 1;
        if (numbering == Numbering.UNTRIED && (goesOn || next.packetId() > Link.RECEIVE_MAXIMUM)) {
            numbering = Numbering.LASTING;
        }
        resend = next.isResent() || resumption.isOpen() ? first : null;
        return resend != null;
    }

    private void gather(Resend first, Feed.Taken taken) {
        List<Message> kept = keptOf(taken.messages());
        boolean isOver = first.gather(kept, taken.isQuiet(), ledger.savedAt());
        ledger.save(unkeptOf(taken.messages()), ledger.bookmark());
        if (isOver) {
            resend = null;
            Resumption.Verdict verdict = resumption.judgeFirst(first.messages());
            List<Message> all = verdict.messages();
            passOver(all.subList(0, verdict.savedCount()));
            saveNew(all.subList(verdict.savedCount(), all.size()), false);
        }
    }

    /** Acknowledges messages that are proven to be saved. The last saved one's acknowledgment stays held. */
    private void passOver(List<Message> saved) {
        quietTakes = 0;
        receipts.addSaved(saved);
        receipts.setLacksEarlier(resumption.leavesAny());
        if (resumption.hasFoundLast()) {
            receipts.sendAllButLast();
            lastId = saved.get(saved.size() - 1).packetId();
            awaitsLast = false;
            return;
        }
        receipts.sendHeld();
        awaitsLast |= !saved.isEmpty();
        if (awaitsLast && !resumption.isOpen()) {
            ledger.tellOfLoss("The broker no longer has the last message that was saved. That has expired, or the"
                    + " broker has restarted from an older save, so messages may be lost");
        }
    }

    private void saveNew(List<Message> messages, boolean isQuiet) {
        List<Message> kept = resumption.isOpen() ? keptOf(messages) : List.of();
        int savedCount = resumption.countByIds(kept);
        if (!kept.isEmpty()) {
            passOver(kept.subList(0, savedCount));
        }
        List<Message> fresh = new ArrayList<>();
        for (Message message : messages) {
            if (!message.isKeptByBroker() || (savedCount-- <= 0 && !isRepeatOnThisConnection(message))) {
                fresh.add(message);
            }
        }
        boolean hasTurns = turns.holdsAny() || (lastId > 0 && numbering != Numbering.REUSED);
        saveInBatches(hasTurns ? turns.next(fresh, lastId, isQuiet, ledger.savedAt()) : fresh);
    }

    private void saveInBatches(List<Message> messages) {
        List<Message> batch = new ArrayList<>();
        BitSet ids = new BitSet();
        long bytes = 0;
        for (Message message : messages) {
            if (bytes >= Inbox.BATCH_BYTES || (message.isKeptByBroker() && ids.get(message.packetId()))) {
                save(batch);
                batch = new ArrayList<>();
                ids.clear();
                bytes = 0;
            }
            ids.set(Math.max(0, message.packetId()));
            batch.add(message);
            bytes += message.bytes();
        }
        save(batch);
    }

    /** A broker of MQTT 3.1.1 may resend when an acknowledgment is slow. */
    private boolean isRepeatOnThisConnection(Message message) {
        if (message.isResent()) {
            return firstSent[message.packetId()] == message.fingerprint();
        }
        firstSent[message.packetId()] = message.fingerprint();
        return false;
    }

    /** No two of them have one packet id. */
    private void save(List<Message> batch) {
        List<Message> kept = keptOf(batch);
        if (kept.isEmpty()) {
            ledger.save(batch, ledger.bookmark());
            return;
        }
        long[] fingerprints = Message.fingerprintsOf(kept);
        long last = fingerprints[fingerprints.length - 1];
        if (receipts.standInWayOf(last)) {
            confirm();
            release();
            confirm();
        }
        tellOfDoubted(kept);
        checkIds(kept);
        notePace(batch);
        receipts.add(kept, fingerprints, turns.hasMixed());
        Bookmark before = ledger.bookmark();
        ledger.save(
                batch,
                new Bookmark(
                        before.count() + kept.size(),
                        last,
                        Receipt.HELD,
                        receipts.describe(),
                        numbering,
                        Math.max(before.completeAt(), caughtUpAt)));
        receipts.sendAllButLast();
        tellOfMissing(false); // The cluster may have stalled since the save before.
    }

    private void tellOfDoubted(List<Message> kept) {
        int doubted = 0;
        for (Message message : kept) {
            if (message.isResent()) {
                doubted += resumption.doubts(message, unproven) ? 1 : 0;
                // Those between it and the last may be saved, and yet to come again.
                receipts.setLacksEarlier(receipts.lacksEarlier() || resumption.isBehindLast(message, unproven));
                unproven++;
            }
        }
        if (doubted > 0) {
            ledger.tell("Up to " + doubted + " messages may count twice. The broker has sent them again, and nothing"
                    + " proves whether they were saved before");
        }
    }

    private static List<Message> keptOf(List<Message> messages) {
        return messages.stream().filter(Message::isKeptByBroker).toList();
    }

    private static List<Message> unkeptOf(List<Message> messages) {
        return messages.stream().filter(message -> !message.isKeptByBroker()).toList();
    }

    /** Only once the broker has confirmed every earlier acknowledgment. */
    private void release() {
        ledger.save(List.of(), ledger.bookmark().with(Receipt.SENT, receipts.lacksEarlier()));
        receipts.sendHeld();
    }

    private void confirm() {
        if (!ledger.whileWaiting(receipts::confirm)) {
            feed.finish();
            throw new Outage("a pause in which the broker took the acknowledgments of a long backlog");
        }
    }

    /** Tells of the ids that are missing, and notes whether the broker still seems to count upwards. */
    private void checkIds(List<Message> kept) {
        for (Message message : kept) {
            int id = message.packetId();
            int skipped = lastId == 0 ? 0 : Message.stepsBetween(lastId, id) - 1;
            boolean idsRise = numbering != Numbering.REUSED;
            if (skipped == 0) {
                // One that takes free ids never needs more than may be in flight.
                numbering = !idsRise && id > Link.RECEIVE_MAXIMUM ? Numbering.UNTRIED : numbering;
            } else if (hasNumbered && (id == 1 || id == lastId)) {
                numbering = Numbering.REUSED;
            } else if (idsRise && id == 1) {
                numbering = Numbering.UNTRIED;
                ledger.tellOfLoss("The broker has begun its packet ids again, so it may have lost the session, with any"
                        + " messages that were waiting in it");
            } else if (idsRise) {
                missing += skipped;
            }
            lastId = id;
            hasNumbered = true;
        }
        tellOfMissing(false);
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
