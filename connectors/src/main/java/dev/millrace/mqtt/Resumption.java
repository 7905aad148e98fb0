package dev.millrace.mqtt;

import dev.millrace.mqtt.Bookmark.Numbering;
import dev.millrace.mqtt.Bookmark.Receipt;
import dev.millrace.mqtt.Unconfirmed.Tail;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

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
                    && steps + stepsToLast <= saved.unconfirmed().reach();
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
        return saved.receipt() == Receipt.HELD
                && (!hasFoundLast || !saved.unconfirmed().isWhole());
    }

    /** Of a resent message that is not proven to be saved, whether it may be. Its number counts such messages. */
    boolean doubts(Message message, long number) {
        if (saved.receipt() == Receipt.SETTLED) {
            return false;
        } else if (!trustsIds && Message.contentIn(message.fingerprint()) == Message.contentIn(saved.last())) {
            return true;
        }
        // Once half the ids have gone by, the broker has come round to those within the reach.
        return leavesAny()
                || (lastId == saved.lastId()
                        && number < Message.MOST_ID / 2
                        && saved.unconfirmed().reach() < Message.MOST_ID / 2
                        && Message.stepsBetween(message.packetId(), saved.lastId())
                                <= saved.unconfirmed().reach());
    }

    /** A broker that takes free ids, or numbers each connection afresh, gives out 1 first, and needs no more than may be in flight. */
    private static boolean mayHaveBegunAtOne(List<Message> messages) {
        return messages.stream().anyMatch(message -> message.packetId() == 1 && message.isResent())
                && messages.stream().allMatch(message -> message.packetId() <= Link.RECEIVE_MAXIMUM);
    }

    /** If several tails fit, as with equal messages, only the shortest is sure. With no acknowledgment held, none is. */
    private int countByContent(List<Message> messages) {
        long[] resent = Message.fingerprintsOf(
                messages.stream().takeWhile(Message::isResent).toList());
        int count = Stream.concat(Stream.of(Tail.of(saved.last())), saved.unconfirmed().tails().stream())
                .filter(tail -> saved.receipt() == Receipt.HELD && tail.count() <= resent.length)
                .filter(tail -> tail.equals(Tail.of(Arrays.copyOf(resent, tail.count()))))
                .mapToInt(Tail::count)
                .findFirst()
                .orElse(0);
        hasFoundLast = count > 0;
        lastId = hasFoundLast ? Message.idIn(resent[count - 1]) : 0;
        return count;
    }
}
