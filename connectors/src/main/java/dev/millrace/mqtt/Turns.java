package dev.millrace.mqtt;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts messages in the order of their packet ids. Artemis numbers them on several threads, so one may pass another. A missing id is
 * therefore awaited, until the broker has shown that it skips ids and has never mixed them up.
 */
final class Turns {
    private final Pause pause = new Pause();
    private List<Message> waiting = List.of();
    private boolean hasMixed;
    private boolean hasSkipped;

    boolean holdsAny() {
        return !waiting.isEmpty();
    }

    /** Whether a message may yet come with an id that was missed. */
    boolean hasMixed() {
        return hasMixed;
    }

    /** Takes messages, and gives those to save now, after the one with this id. */
    List<Message> next(List<Message> messages, int lastId, boolean isQuiet, long time) {
        boolean wasWaiting = holdsAny();
        List<Message> all = new ArrayList<>(waiting);
        all.addAll(messages);
        waiting = List.of();
        List<Message> ready = new ArrayList<>();
        Map<Integer, Message> early = new LinkedHashMap<>();
        int id = lastId;
        long bytes = 0;
        boolean mixes = false;
        for (Message message : all) {
            int steps = Message.stepsBetween(id, message.packetId());
            if (!message.isKeptByBroker()) {
                ready.add(message);
            } else if (steps == 1) {
                mixes |= !early.isEmpty();
                for (Message due = message; due != null; due = early.remove(id % Message.MOST_ID + 1)) {
                    ready.add(due);
                    id = due.packetId();
                }
            } else if (steps > Link.RECEIVE_MAXIMUM || early.put(message.packetId(), message) != null) {
                return all; // No broker is that far ahead of a message that it has yet to send.
            } else {
                bytes += message.bytes();
            }
        }
        hasMixed |= mixes;
        if (early.isEmpty()) {
            return ready;
        }
        if (!wasWaiting || id != lastId) {
            pause.begin(time);
        }
        List<Message> rest = List.copyOf(early.values());
        if ((hasMixed || !hasSkipped) && bytes < Inbox.MOST_BYTES && !pause.isOver(isQuiet, time)) {
            waiting = rest;
        } else {
            hasSkipped = true;
            ready.addAll(rest);
        }
        return ready;
    }
}
