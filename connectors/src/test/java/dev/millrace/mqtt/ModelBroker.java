package dev.millrace.mqtt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** One session of a broker that reads acknowledgments when it pleases, and like Mosquitto sends a new connection its whole backlog. */
final class ModelBroker implements Feed {
    private static final class Kept {
        final int number;
        final byte[] payload;
        int id;
        boolean wasSent;

        Kept(int number, byte[] payload, int id) {
            this.number = number;
            this.payload = payload;
            this.id = id;
        }
    }

    private final SplittableRandom random;
    private final int window;
    private final boolean countsUp;
    private final ArrayDeque<Kept> queued = new ArrayDeque<>();
    private final ArrayDeque<Kept> inFlight = new ArrayDeque<>();
    private final ArrayDeque<Message> toClient = new ArrayDeque<>();
    private final ArrayDeque<long[]> unread = new ArrayDeque<>();
    private final IdentityHashMap<byte[], Integer> numbers = new IdentityHashMap<>();
    private final BitSet usedIds = new BitSet();
    int mostInATake = 20_000;

    /** Whether it sends and resends in any order, as Artemis does. */
    boolean shuffles;

    /** Whether it numbers messages as it sends them, from 1 on each connection, as RabbitMQ does. */
    boolean renumbers;

    boolean takesRandomIds;

    /** Whether it sometimes sends nothing for a take, though it has messages on their way. */
    boolean pauses;

    boolean readsWholeWrites;
    private int lastSentId;
    private int lastId;
    private long pings;

    /** @param countsUp false if it gives each message the lowest free id */
    ModelBroker(SplittableRandom random, int window, boolean countsUp) {
        this.random = random;
        this.window = window;
        this.countsUp = countsUp;
    }

    void publish(int number, byte[] payload) {
        drop(1);
        queued.add(new Kept(number, payload, lastId));
    }

    void drop(int count) {
        lastId = (lastId + count - 1) % Message.MOST_ID + 1;
    }

    /** As if it had expired. */
    void forget(int number) {
        inFlight.removeIf(each -> each.number == number);
    }

    boolean isEmpty() {
        return inFlight.isEmpty() && queued.isEmpty();
    }

    int numberOf(Message message) {
        return Objects.requireNonNull(numbers.get(message.payload()));
    }

    /** The last connection ends in the middle of its unread acknowledgments. */
    void connect() {
        long sent = unread.stream()
                .limit(readsWholeWrites ? random.nextInt(unread.size() + 1) : unread.size())
                .mapToLong(each -> each.length)
                .sum();
        unread.stream()
                .flatMapToLong(Arrays::stream)
                .limit(readsWholeWrites ? sent : random.nextBoolean() ? 0 : random.nextLong(sent + 1))
                .forEach(this::read);
        unread.clear();
        toClient.clear();
        pings = 0;
        // After its own restart, it keeps to the window.
        boolean hasRestarted = random.nextBoolean();
        while (hasRestarted && inFlight.size() > window) {
            queued.addFirst(inFlight.removeLast());
        }
        lastSentId = 0;
        sendAll(new ArrayList<>(inFlight));
        sendUpTo(countsUp && !hasRestarted && !shuffles && !renumbers ? Integer.MAX_VALUE : window);
    }

    @Override
    public Taken take(long waitMs) {
        if (toClient.isEmpty() && random.nextBoolean()) {
            finish();
        }
        sendUpTo(window);
        List<Message> taken = new ArrayList<>();
        if (pauses && random.nextInt(3) == 0) {
            return new Taken(taken, pings, pings - unread.size(), true, unread.isEmpty());
        }
        for (int most = 1 + random.nextInt(mostInATake); taken.size() < most && !toClient.isEmpty(); ) {
            taken.add(toClient.remove());
        }
        return new Taken(taken, pings, pings - unread.size(), toClient.isEmpty(), taken.isEmpty() && unread.isEmpty());
    }

    @Override
    public long acknowledge(long[] fingerprints) {
        unread.add(fingerprints);
        return ++pings;
    }

    @Override
    public boolean awaitAnswer(long ping) {
        if (toClient.size() <= Link.RECEIVE_MAXIMUM) {
            finish();
        }
        return unread.isEmpty();
    }

    @Override
    public void finish() {
        unread.stream().flatMapToLong(Arrays::stream).forEach(this::read);
        unread.clear();
    }

    private void read(long fingerprint) {
        int id = Message.idIn(fingerprint);
        if (shuffles ? !inFlight.removeIf(each -> each.id == id) : inFlight.remove().id != id) {
            throw new AssertionError("acknowledgments are out of order");
        }
        usedIds.clear(id);
    }

    private void sendUpTo(int most) {
        List<Kept> due = new ArrayList<>();
        while (inFlight.size() < most && !queued.isEmpty()) {
            Kept next = queued.remove();
            next.id = countsUp ? next.id : usedIds.nextClearBit(takesRandomIds ? random.nextInt(1, 65_000) : 1);
            usedIds.set(next.id);
            inFlight.add(next);
            numbers.put(next.payload, next.number);
            due.add(next);
        }
        sendAll(due);
    }

    private void sendAll(List<Kept> messages) {
        for (int at = 1; shuffles && at < messages.size(); at++) {
            Collections.swap(messages, at, random.nextInt(at + 1));
        }
        messages.forEach(this::send);
    }

    private void send(Kept message) {
        if (renumbers) {
            lastSentId = lastSentId % Message.MOST_ID + 1;
            message.id = lastSentId;
        }
        toClient.add(new Message("meters/1", message.payload, message.id, message.wasSent, false));
        message.wasSent = true;
    }
}
