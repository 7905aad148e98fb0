package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Watermark;
import java.util.function.Consumer;

/**
 * Keeps the cluster's own delays from making rows late. Each sign that rows are held up stops their stream's clock until
 * retries have had time to land. A spell that outlasts the bound lets the clock go, and marks the windows instead.
 */
public final class HoldRule {
    /** A spell that is this old is marked, and a hold that has run this long is not lengthened. */
    public static final long BOUND_MS = 20_000;

    /** How long after the last sign, and after any wait that a refusal asked for, a retry still counts. */
    static final long GRACE_MS = 2_500;

    private static final long LONGEST_ASKED_WAIT_MS = 5_000;

    private final ClusterView view;
    private final Consumer<Change> make;

    HoldRule(ClusterView view, Consumer<Change> make) {
        this.view = view;
        this.make = make;
    }

    /** Comes before the tick with this time judges any row, while the view still has the time of the one before. */
    void apply(Proposal proposal, long time) {
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.AllHeldUp all) {
                view.catalog().streams().stream()
                        .filter(stream -> all.pastBound() || all.overdueMs() > Patience.of(stream))
                        .forEach(stream -> cover(stream, time, 0, all.pastBound()));
            } else if (decision instanceof Decision.OutOfStep off && off.distortsStamps()) {
                view.catalog().streams().forEach(stream -> markForClock(stream, time));
            }
        }
        for (Envelope envelope : proposal.envelopes()) {
            if (envelope.submission() instanceof Submission.HeldUp sign) {
                for (StreamInfo stream : view.catalog().streams()) {
                    if (sign.streamId() == null || sign.streamId() == stream.id()) {
                        cover(stream, time, Math.min(sign.retryAfterMs(), LONGEST_ASKED_WAIT_MS), false);
                    }
                }
            }
        }
    }

    private void cover(StreamInfo stream, long time, long waitMs, boolean pastBound) {
        Watermark rule = stream.schema().watermark();
        // A derived stream's watermark waits for its rows by itself.
        if (!view.catalog().isLive(stream) || stream.schema().isDerived()) {
            return;
        }
        Spells spells = view.spells(stream.id());
        Holds holds = spells.holds();
        long before = view.time();
        long from = holds.clockAt(before);
        long until = Lane.WHOLE_SECONDS.epochEnd(time + waitMs + GRACE_MS - 1);
        if (rule == null) {
            // It has no clock to stop, so its alarms are marked from the first sign.
            if (until > spells.markedBefore()) {
                make.accept(new Change.WindowsMarked(stream.id(), before, until));
            }
            return;
        }
        boolean holding = holds.lastUntil() > before;
        boolean marking = spells.markedBefore() > before;
        if (until > holds.lastUntil() && (holding ? before - from <= BOUND_MS : !marking)) {
            make.accept(new Change.WatermarkHeld(stream.id(), new Holds.Hold(from, until)));
        }
        if ((pastBound || marking || time - from > BOUND_MS)
                && until > spells.markedBefore()
                && !isReplay(stream.id(), rule, from)) {
            make.accept(new Change.WindowsMarked(stream.id(), before, until));
        }
    }

    /** No hold can help while the log's time is not the senders'. */
    private void markForClock(StreamInfo stream, long time) {
        Watermark rule = stream.schema().watermark();
        if (rule != null
                && !rule.isDerived()
                && view.catalog().isLive(stream)
                && time > view.spells(stream.id()).markedBefore()
                && !isReplay(stream.id(), rule, view.time())) {
            make.accept(new Change.WindowsMarked(stream.id(), view.time(), Lane.WHOLE_SECONDS.epochEnd(time)));
        }
    }

    /** A replay is sent one request at a time, so its watermark waits for a request that is held up. */
    private boolean isReplay(int streamId, Watermark rule, long clock) {
        return rule.followsData() && view.watermarks(streamId).at(view.time()) < rule.behind(clock) - rule.maxJumpMs();
    }
}
