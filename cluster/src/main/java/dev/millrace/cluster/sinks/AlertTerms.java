package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.sql.plan.AlarmLabel;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What, beside its time, decides how a sink writes an alert.
 *
 * @param minFiringMs a raise fires for so long after Alertmanager has taken it, however soon its key clears
 * @param labels those of its alarm
 */
record AlertTerms(Seal seal, long minFiringMs, List<AlarmLabel> labels) {
    /** Alertmanager's own default for an alert that it does not hear of again. */
    static final long LEAST_LEASE_MS = 300_000;

    /** A post's alerts are dated at most so long before it is sent. */
    static final long OLDEST_DATES_MS = 60_000;

    /** For the post's way there, and for a clock that is ahead. */
    private static final long SLACK_MS = 30_000;

    boolean holdsRaises() {
        return minFiringMs > 0;
    }

    /** An alert fires for so long after its date, unless it is resolved. So a raise has its least time even if nothing more is sent. */
    long leaseMs() {
        return Math.max(LEAST_LEASE_MS, minFiringMs + OLDEST_DATES_MS + SLACK_MS);
    }

    /**
     * An Alertmanager that was down has forgotten its alerts, maybe before they paged. So the raises that were held when it went down have
     * their whole time again. One failed attempt is no outage, since a node that stops passes its sinks on so.
     */
    SinkNotes holdingAnew(SinkNotes notes, Sink.@Nullable Failure failure, long now) {
        return failure == null || failure.count() == 1
                ? notes
                : renewing(notes, oldestHold(notes, failure.since()), now);
    }

    /** The same for one that says that it started at this time. It has not forgotten what was posted well after that. */
    SinkNotes holdingAnewAfterStart(SinkNotes notes, long startedAt, long now) {
        return renewing(
                notes,
                oldestHold(notes, startedAt).filter(hold -> hold.until() - leaseMs() < startedAt + SLACK_MS),
                now);
    }

    private SinkNotes renewing(SinkNotes notes, Optional<SinkNotes.Doubt> hold, long now) {
        return hold.map(oldest -> notes.renewing(oldest, now + leaseMs())).orElse(notes);
    }

    /** From where on the raises that have been posted are still within their least time. */
    Optional<SinkNotes.Doubt> oldestHold(SinkNotes notes, long now) {
        return holdsRaises() ? notes.oldestDoubt(now + leaseMs() - minFiringMs) : Optional.empty();
    }
}
