package dev.millrace.mqtt;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Acknowledges one connection's saved messages, all but the last, and knows which of them the broker may still send again. */
final class Receipts {
    /** Each takes 8 bytes. */
    private static final int MOST_UNCONFIRMED = 4_000_000;

    /** The steps count the packet ids from the message before these to the last of them */
    @SuppressWarnings("ArrayRecordComponent") // These are never compared.
    private record Sent(long[] fingerprints, long steps, long ping) {}

    private final Feed feed;
    private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
    private int lastSentId;
    private long sends;

    /** The fingerprint of the message whose acknowledgment is held back, or 0. */
    private long held;

    Receipts(Feed feed) {
        this.feed = feed;
    }

    boolean holdsOne() {
        return held != 0;
    }

    /** How often it has sent some. */
    long sends() {
        return sends;
    }

    /** How many of those the broker has confirmed. */
    long confirmedSends() {
        return sends - unconfirmed.size();
    }

    void sendAllButLast(long[] fingerprints) {
        send(afterHeld(Arrays.stream(fingerprints, 0, fingerprints.length - 1)));
        held = fingerprints[fingerprints.length - 1];
    }

    void sendHeld() {
        send(afterHeld(LongStream.empty()));
        held = 0;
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
        return held == fingerprint
                || unconfirmed.stream()
                                .mapToLong(sent -> sent.fingerprints.length)
                                .sum()
                        > MOST_UNCONFIRMED
                || unconfirmed.stream()
                        .anyMatch(sent -> Arrays.stream(sent.fingerprints).anyMatch(each -> each == fingerprint));
    }

    /** See {@link Bookmark#reach}, once these are saved. */
    long reachAfter(long[] fingerprints) {
        return unconfirmed.stream().mapToLong(Sent::steps).sum() + stepsThrough(afterHeld(Arrays.stream(fingerprints)));
    }

    private long[] afterHeld(LongStream later) {
        return (holdsOne() ? LongStream.concat(LongStream.of(held), later) : later).toArray();
    }

    /** Only while none is held. */
    void send(long[] fingerprints) {
        if (fingerprints.length > 0) {
            unconfirmed.add(new Sent(fingerprints, stepsThrough(fingerprints), feed.acknowledge(fingerprints)));
            sends++;
            lastSentId = Message.idIn(fingerprints[fingerprints.length - 1]);
        }
    }

    private long stepsThrough(long[] fingerprints) {
        long steps = unconfirmed.isEmpty() ? 0 : Message.stepsBetween(lastSentId, Message.idIn(fingerprints[0]));
        for (int at = 1; at < fingerprints.length; at++) {
            steps += Message.stepsBetween(Message.idIn(fingerprints[at - 1]), Message.idIn(fingerprints[at]));
        }
        return steps;
    }
}
