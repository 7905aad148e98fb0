package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import org.jspecify.annotations.Nullable;

/**
 * What a sink of many alarms has for one name, in place of a {@link Sink} of its own. A name has none until something is sent or shelved.
 *
 * @param progress null until it has moved
 */
public record SinkBranch(Name alarm, long shelvedAt, Sink.@Nullable Progress progress, SinkNotes notes) {
    public static SinkBranch untouched(Name alarm) {
        return new SinkBranch(alarm, 0, null, SinkNotes.NONE);
    }

    /** The time that a further move must name. */
    public long movedAt() {
        return progress == null ? 0 : progress.movedAt();
    }
}
