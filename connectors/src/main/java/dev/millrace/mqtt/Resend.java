package dev.millrace.mqtt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the messages that a new connection begins with, so that they are judged together. MQTT fixes neither their order nor their end. */
final class Resend {
    /** To end too soon would repeat messages, with a notice, and never lose one. */
    private final Pause pause = new Pause();

    private final List<Message> messages = new ArrayList<>();
    private long bytes;

    /** Returns whether the broker has paused in its resending, or there is no room for more. */
    boolean gather(List<Message> kept, boolean isQuiet, long time) {
        if (messages.isEmpty() || kept.stream().anyMatch(Message::isResent)) {
            pause.begin(time);
        }
        messages.addAll(kept);
        bytes += kept.stream().mapToLong(Message::bytes).sum();
        return pause.isOver(isQuiet, time) || bytes >= Inbox.MOST_BYTES;
    }

    List<Message> messages() {
        return messages;
    }

    /**
     * Those whose ids are an unbroken run up to this one come first, in that order. Nothing moves unless all others are just ahead of
     * it, since a broker that has dropped nearly a round of ids may give a new message an id that seems to be behind.
     */
    static List<Message> inTurn(List<Message> messages, int lastId) {
        Map<Integer, Message> rest = new LinkedHashMap<>();
        messages.forEach(message -> rest.put(message.packetId(), message));
        if (rest.size() < messages.size()) {
            return messages;
        }
        List<Message> sorted = new ArrayList<>();
        for (int id = lastId; rest.containsKey(id); id = id == 1 ? Message.MOST_ID : id - 1) {
            sorted.add(rest.remove(id));
        }
        Collections.reverse(sorted);
        sorted.addAll(rest.values());
        return rest.keySet().stream().allMatch(id -> Message.stepsBetween(lastId, id) <= Link.RECEIVE_MAXIMUM)
                ? sorted
                : messages;
    }
}
