package dev.millrace.cluster.sequencer.clock;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Watermark;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What the rows say while the leader doubts a step forward of the voters' clocks. After a suspend the producers' clocks have made the
 * same step, so their rows pass {@code max_ahead} and are late. Such streams are marked, and if no producer keeps the old time, the step
 * is believed.
 */
public final class StepWitness {
    /** A step that is believed and then undone marks every window for twice its length. */
    private static final long LONGEST_BELIEVED_MS = 60 * 60_000;

    /** A row agrees with a clock if it is at most this much older than the clock's watermark. */
    private static final long LEEWAY_MS = 5_000;

    /** Rows of the old time may still be on their way after the step. */
    private static final long QUIET_MS = 2_000;

    private final ClusterView view;

    /** The streams that have had rows which only the doubt made late. */
    private final Set<Integer> blinded = new TreeSet<>();

    /** When a row last kept the old time, or else when the doubt began. It is 0 while there is none. */
    private long opposedAt;

    public StepWitness(ClusterView view) {
        this.view = view;
    }

    /** For each proposal, when the voters' clocks show {@code shownMs}. */
    public void review(Collection<Envelope> envelopes, long time, long shownMs, Consumer<Decision> decide) {
        if (shownMs - time <= SteadiedClock.STEP_MS) {
            forget();
            return;
        }
        opposedAt = opposedAt == 0 ? time : opposedAt;
        for (Envelope envelope : envelopes) {
            if (envelope.submission() instanceof Submission.StampedBatch stamped) {
                hear(stamped, time, shownMs);
            }
        }
        blinded.forEach(streamId -> decide.accept(new Decision.ClocksSeemFast(streamId)));
    }

    /** For a change of leader. */
    public void forget() {
        blinded.clear();
        opposedAt = 0;
    }

    public boolean confirmsStep(long time, long shownMs) {
        return !blinded.isEmpty() && time - opposedAt >= QUIET_MS && shownMs - time <= LONGEST_BELIEVED_MS;
    }

    private void hear(Submission.StampedBatch stamped, long time, long shownMs) {
        int streamId = stamped.synced().batch().streamId();
        Watermark rule = streamId < view.catalog().nextStreamId()
                ? view.catalog().stream(streamId).schema().watermark()
                : null;
        if (rule == null) {
            return;
        }
        for (long median : stamped.medians()) {
            if (isTooFarAhead(rule, median, time) && wouldCount(rule, median, shownMs)) {
                blinded.add(streamId);
            } else if (agrees(rule, median, time) && !agrees(rule, median, shownMs)) {
                opposedAt = time;
            }
        }
    }

    /** A watermark that follows the data takes rows that are any way behind the clock. */
    private static boolean wouldCount(Watermark rule, long stamp, long clock) {
        return rule.followsData() ? !isTooFarAhead(rule, stamp, clock) : agrees(rule, stamp, clock);
    }

    private static boolean isTooFarAhead(Watermark rule, long stamp, long clock) {
        return stamp > clock + rule.maxAheadMs();
    }

    private static boolean agrees(Watermark rule, long stamp, long clock) {
        return !rule.isLate(stamp, clock, rule.behind(clock - LEEWAY_MS));
    }
}
