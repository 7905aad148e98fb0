package dev.millrace.mqtt;

import dev.millrace.mqtt.Bookmark.Numbering;
import dev.millrace.mqtt.Bookmark.Receipt;
import dev.millrace.mqtt.Unconfirmed.Tail;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says which of a new connection's first messages are proven to be saved. If the broker keeps its packet ids and counts upwards, their ids
 * prove it. Otherwise a checksum of them all must. See journal/bugs/b1-mqtt-acknowledges-unsaved-messages.md.
 */
final class Resumption {
    private final Bookmark saved;
    private boolean trustsIds;

    /** Whether later messages may still be proven. */
    private boolean isOpen;

    private boolean hasFoundLast;

    /** Whether a later resent message looks like the one that was taken for the last saved, and so may be that. */
    private boolean hasTwin;

    private int lastId;
    private long steps;

    Resumption(Bookmark saved) {
        this.saved = saved;
        isOpen = saved.receipt() != Receipt.SETTLED;
    }

    /** The messages in the order in which to save them, and how many of the first are saved already. */
    record Verdict(List<Message> messages, int savedCount) {}

    /** Call it once, with all that the broker has resent before it paused. */
    Verdict judgeFirst(List<Message> messages) {
        trustsIds = saved.numbering() == Numbering.LASTING || (saved.idsRise() && !mayHaveBegunAtOne(messages));
        if (trustsIds) {
            List<Message> sorted = Resend.inTurn(messages, saved.lastId());
            int count = countByIds(sorted);
            // Once other messages come, the last saved one must have. Otherwise these ids may have been given out
            // again.
            return new Verdict(sorted, hasFoundLast || isOpen ? count : 0);
        }
        isOpen = false;
        int count = countByContent(messages);
        if (count > 0 || !saved.idsRise()) {
            return new Verdict(messages, count);
        }
        List<Message> sorted = Resend.inTurn(messages, saved.lastId());
        count = countByContent(sorted);
        return new Verdict(count > 0 ? sorted : messages, count);
    }

    /** How many of the first of these are saved. After a restart, Mosquitto resends only a window at a time. */
    int countByIds(List<Message> messages) {
        int count = 0;
        while (isOpen && count < messages.size()) {
            Message message = messages.get(count);
            int step = lastId == 0 ? 0 : Message.stepsBetween(lastId, message.packetId());
            boolean isLast = message.fingerprint() == saved.last();
            long stepsToLast = isLast ? 0 : Message.stepsBetween(message.packetId(), saved.lastId());
            steps += step;
            lastId = message.packetId();
            boolean isSaved = message.isResent()
                    && !Message.isBackwards(step)
                    && steps + stepsToLast <= saved.unconfirmed().reach()
                    && !saved.unconfirmed().lacks(stepsToLast);
            hasFoundLast = isSaved && isLast;
            isOpen = isSaved && !isLast;
            count += isSaved ? 1 : 0;
        }
        return count;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** The broker has nothing more to resend. */
    void close() {
        isOpen = false;
    }

    boolean hasFoundLast() {
        return hasFoundLast;
    }

    /** Whether a saved message may be among those that follow the proven ones. */
    boolean leavesAny() {
        return !saved.unconfirmed().isWhole() || (saved.receipt() == Receipt.HELD && (!hasFoundLast || hasTwin));
    }

    /** Of a resent message that is not proven to be saved, whether it may be. Its number counts such messages. */
    boolean doubts(Message message, long number) {
        boolean isLikeLast = (message.fingerprint() == saved.last() && number < Message.MOST_ID / 2)
                || (!trustsIds && Message.contentIn(message.fingerprint()) == Message.contentIn(saved.last()));
        return leavesAny() || (isLikeLast && saved.receipt() != Receipt.SETTLED) || isBehindLast(message, number);
    }

    /** Of the same, whether its id is at or just before the last saved message's. */
    boolean isBehindLast(Message message, long number) {
        // Once half the ids have gone by, the broker has come round to those behind the last.
        long reach = trustsIds ? Link.RECEIVE_MAXIMUM : saved.unconfirmed().reach();
        return (trustsIds || lastId == saved.lastId())
                && number < Message.MOST_ID / 2
                && reach < Message.MOST_ID / 2
                && Message.stepsBetween(message.packetId(), saved.lastId()) <= reach;
    }

    /** A broker that takes free ids, or numbers each connection afresh, gives out 1 first, and needs no more than may be in flight. */
    private static boolean mayHaveBegunAtOne(List<Message> messages) {
        return messages.stream().anyMatch(message -> message.packetId() == 1 && message.isResent())
                && messages.stream().allMatch(message -> message.packetId() <= Link.RECEIVE_MAXIMUM);
    }

    /**
     * The saved ones reach at least to the first that looks like the last saved, so that is where a tail must end. A longer one could fit by
     * chance, if few messages differ. With no acknowledgment held, none is sure.
     */
    private int countByContent(List<Message> messages) {
        long[] resent = Message.fingerprintsOf(
                messages.stream().takeWhile(Message::isResent).toList());
        int[] alike = IntStream.range(0, resent.length)
                .filter(at -> Message.contentIn(resent[at]) == Message.contentIn(saved.last()))
                .toArray();
        int count = alike.length == 0 || saved.receipt() != Receipt.HELD ? 0 : alike[0] + 1;
        hasFoundLast = count == 1
                || (count > 1 && saved.unconfirmed().tails().contains(Tail.of(Arrays.copyOf(resent, count))));
        hasTwin = alike.length > 1;
        lastId = hasFoundLast ? Message.idIn(resent[count - 1]) : 0;
        return hasFoundLast ? count : 0;
    }
}
