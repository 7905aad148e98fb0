package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a sink of many alarms has looked. Each name has a <em>mark</em>, a time of the log by which it has nothing left to send. So the
 * quiet alarms, however many, move on together.
 *
 * @param newestQueryId the marks say nothing of an alarm with a higher id
 * @param mark of all the names that are not behind
 * @param behind the furthest first
 * @param outage the last run of failures, after which Alertmanager may have forgotten its alerts
 * @param formers what it followed before it was replaced, the oldest first
 */
public record SinkWatch(
        long newestQueryId, long mark, List<Behind> behind, Sink.@Nullable Failure outage, List<Former> formers) {
    /** The keys of the names that have this mark. */
    public record Behind(long mark, List<String> keys) {}

    /** What the sink followed before, as a {@link Sink#query}. */
    public record Former(Name followed, long until) {}

    public long earliestMark() {
        return behind.isEmpty() ? mark : behind.get(0).mark();
    }
}
