package dev.millrace.cluster.sequencer.history;

import java.util.List;

/**
 * All that one request did of one kind.
 *
 * @param number counts from 0, and jumps only where the end of the log may have been lost, so a reader can tell what is missing
 * @param subjects the names of the queries, streams, tokens or nodes
 */
public record AuditEntry(long number, long time, String user, String token, String action, List<String> subjects) {
    /** About what an entry takes beside its subjects. */
    private static final int OVERHEAD_CHARS = 64;

    int chars() {
        return OVERHEAD_CHARS + subjects.stream().mapToInt(String::length).sum();
    }
}
