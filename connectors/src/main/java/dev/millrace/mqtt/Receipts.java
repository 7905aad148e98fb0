package dev.millrace.mqtt;

import dev.millrace.mqtt.Unconfirmed.Gap;
import dev.millrace.mqtt.Unconfirmed.Tail;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Acknowledges one connection's saved messages, all but the last, and knows which of them the broker may still send again. */
final class Receipts {
    /** Each takes 8 bytes. */
    private static final int MOST_UNCONFIRMED = 4_000_000;

    /** @param firstPlace that of the first of them */
    @SuppressWarnings("ArrayRecordComponent") // These are never compared.
    private record Sent(long[] fingerprints, Tail content, long firstPlace, long ping) {}

    /** The places of the messages on either side. */
    private record Skip(long before, long after) {}

    private final Feed feed;
    private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
    private long sends;

    /** The fingerprints of the messages that are not acknowledged yet. Between saves, that is at most the last. */
    private long[] held = {};

    /** A message's place counts the packet ids up to its own, without wrapping round. */
    private long heldPlace;

    private long lastPlace;
    private int lastId;
    private boolean wasLastResent = true;

    /** From this place on, no id is missing that a message could still come with. */
    private long runPlace;

    /** The latest stretches in which ids are missing, the newest first. It keeps one more than can be described. */
    private final ArrayDeque<Skip> skips = new ArrayDeque<>();

    /** Until then, the ids may be random, and a gap shows nothing. */
    private boolean hasCountedUp;

    /** Whether an earlier connection may have saved messages that this one has yet to see again. A pause proves nothing, but a first send ends the resend. */
    private boolean lacksEarlier;

    Receipts(Feed feed) {
        this.feed = feed;
    }

    boolean holdsOne() {
        return held.length > 0;
    }

    /** How often it has sent some. */
    long sends() {
        return sends;
    }

    /** How many of those the broker has confirmed. */
    long confirmedSends() {
        return sends - unconfirmed.size();
    }

    boolean lacksEarlier() {
        return lacksEarlier;
    }

    void setLacksEarlier(boolean lacks) {
        lacksEarlier = lacks;
    }

    /** Takes messages that are about to be saved. If the broker mixes its ids up, one that is missing may still come. */
    void add(List<Message> messages, long[] fingerprints, boolean areMixed) {
        add(messages, fingerprints, areMixed, false);
    }

    /** Takes messages that lie within an earlier connection's reach, and so are saved. */
    void addSaved(List<Message> messages) {
        add(messages, Message.fingerprintsOf(messages), false, true);
    }

    private void add(List<Message> messages, long[] fingerprints, boolean areMixed, boolean areOneRun) {
        int at = held.length;
        held = Arrays.copyOf(held, at + fingerprints.length);
        System.arraycopy(fingerprints, 0, held, at, fingerprints.length);
        for (Message message : messages) {
            int steps = Message.stepsBetween(lastId, message.packetId());
            // Next to a resent message, a missing id may be that of one which is yet to be resent.
            boolean wereSkipped = areOneRun || (hasCountedUp && !(areMixed || wasLastResent || message.isResent()));
            hasCountedUp |= lastId > 0 && steps == 1;
            lastPlace += steps;
            if (lastId == 0 || steps != 1) {
                skips.addFirst(new Skip(lastPlace - steps, lastPlace));
                if (skips.size() > Unconfirmed.MOST_GAPS + 1) {
                    skips.removeLast();
                }
            }
            if (lastId == 0 || Message.isBackwards(steps) || (steps > 1 && !wereSkipped)) {
                runPlace = lastPlace;
            }
            heldPlace = at++ == 0 ? lastPlace : heldPlace;
            lastId = message.packetId();
            wasLastResent = message.isResent();
            lacksEarlier &= message.isResent();
        }
    }

    /** Of all that it has taken, for the time from their save until the next. */
    Unconfirmed describe() {
        List<Tail> tails = new ArrayList<>(List.of(Tail.of(held)));
        for (Iterator<Sent> earlier = unconfirmed.descendingIterator(); earlier.hasNext(); ) {
            Tail longer = tails.get(tails.size() - 1).plus(earlier.next().content);
            if (tails.size() == Unconfirmed.MOST_TAILS) {
                tails.remove(tails.size() - 1);
            }
            tails.add(longer);
        }
        long firstPlace = unconfirmed.isEmpty() ? heldPlace : unconfirmed.getFirst().firstPlace;
        boolean isWhole = runPlace <= firstPlace && !lacksEarlier;
        if (!isWhole) {
            return new Unconfirmed(lastPlace - Math.max(firstPlace, skips.getFirst().after), false, tails, List.of());
        } else if (lastPlace - firstPlace > Link.RECEIVE_MAXIMUM) {
            // No broker is that far ahead of a message that it has yet to send.
            return new Unconfirmed(lastPlace - firstPlace, true, tails, List.of());
        }
        List<Skip> within =
                skips.stream().filter(skip -> skip.after > firstPlace).toList();
        boolean fits = within.size() <= Unconfirmed.MOST_GAPS;
        return new Unconfirmed(
                lastPlace - (fits ? firstPlace : skips.getLast().after),
                fits,
                tails,
                within.stream()
                        .limit(Unconfirmed.MOST_GAPS)
                        .map(skip -> new Gap(lastPlace - skip.after + 1, lastPlace - skip.before - 1))
                        .toList());
    }

    void sendAllButLast() {
        send(held.length - 1);
    }

    void sendHeld() {
        send(held.length);
    }

    void onAnswered(long pings) {
        unconfirmed.removeIf(sent -> sent.ping <= pings);
    }

    /** Waits until the broker has read all that were sent. False if that cannot be known on this connection. */
    boolean confirm() {
        if (!unconfirmed.isEmpty() && feed.awaitAnswer(unconfirmed.getLast().ping)) {
            unconfirmed.clear();
        }
        return unconfirmed.isEmpty();
    }

    /** Whether they must be confirmed before this message ends a batch: one that may come again looks like it, or there are too many. */
    boolean standInWayOf(long fingerprint) {
        return (holdsOne() && held[0] == fingerprint)
                || unconfirmed.stream()
                                .mapToLong(sent -> sent.fingerprints.length)
                                .sum()
                        > MOST_UNCONFIRMED
                || unconfirmed.stream()
                        .anyMatch(sent -> Arrays.stream(sent.fingerprints).anyMatch(each -> each == fingerprint));
    }

    private void send(int count) {
        if (count > 0) {
            long[] first = Arrays.copyOf(held, count);
            unconfirmed.add(new Sent(first, Tail.of(first), heldPlace, feed.acknowledge(first)));
            sends++;
            held = Arrays.copyOfRange(held, count, held.length);
            heldPlace = lastPlace;
        }
    }
}
