package dev.millrace.simulator.history;

import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some records, and what came of each attempt to send them. */
public final class Request {
    public record Reply(String node, Ack ack, long sentAt, long heardAt) {}

    public final StreamSpec stream;
    public final List<Row> rows;
    public final @Nullable ProducerNumber number;
    public final long firstSentAt;
    public final Tries tries = new Tries();
    public final List<Reply> replies = new ArrayList<>();

    /** The attempts that were not refused with the word that nothing was applied. */
    public int possiblyApplied;

    public Request(StreamSpec stream, List<Row> rows, @Nullable ProducerNumber number, long firstSentAt) {
        this.stream = stream;
        this.rows = rows;
        this.number = number;
        this.firstSentAt = firstSentAt;
    }

    public boolean isAcknowledged() {
        return !replies.isEmpty();
    }

    /** The first that was heard. */
    public Reply reply() {
        return replies.get(0);
    }

    @Override
    public String toString() {
        return "the request to " + stream.name() + " of " + rows.size() + " rows from id "
                + rows.get(0).id() + " (" + number + ")";
    }
}
