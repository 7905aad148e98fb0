package dev.millrace.simulator.history;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import java.util.ArrayList;
import java.util.List;

/** One connection of a subscriber to one node. */
public final class Session {
    public record Heard(ResultLine line, long at) {}

    public final String node;

    /** Either all have a position, or none has. */
    public final List<Cursor> cursors;

    public final long askedAt;
    public final boolean slow;
    public final List<Heard> lines = new ArrayList<>();

    /** The longest wait for a line while the node was running and the subscriber was reading. */
    public long longestSilenceMs;

    /** The same inside a large window, where no progress can be told. */
    public long longestBreakInWindowMs;

    /** The longest that it stayed open, and was being read, on a node that was cut off from all others. */
    public long longestCutOffMs;

    public Session(String node, List<Cursor> cursors, long askedAt, boolean slow) {
        this.node = node;
        this.cursors = cursors;
        this.askedAt = askedAt;
        this.slow = slow;
    }

    public boolean isFromNow() {
        return cursors.get(0).after() == null;
    }

    public List<Notice> noticesFor(String name) {
        return lines.stream()
                .flatMap(heard -> heard.line().noticeFor(name).stream())
                .toList();
    }

    @Override
    public String toString() {
        return "the subscription on " + node + " at " + History.sinceStart(askedAt);
    }
}
