package dev.millrace.kafka;

import java.util.List;

/** What an operator says of a topic, to a stream that another has fed. It names a topic's id, so it is void for any later one. */
public sealed interface Kinship permits Kinship.Unstated, Kinship.Separate, Kinship.Continues {
    static Kinship unstated() {
        return new Unstated();
    }

    static Kinship separate(String topicId) {
        return new Separate(topicId);
    }

    static Kinship continuing(String earlierId, List<Long> offsets) {
        return new Continues(earlierId, List.copyOf(offsets));
    }

    record Unstated() implements Kinship {}

    /** The topic with this id has messages of its own. */
    record Separate(String topicId) implements Kinship {}

    /**
     * The topic is a copy of the one with this id.
     *
     * @param offsets by partition, where the copy's unread messages begin
     */
    record Continues(String earlierId, List<Long> offsets) implements Kinship {}
}
