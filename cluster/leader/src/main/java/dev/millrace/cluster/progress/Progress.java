package dev.millrace.cluster.progress;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Hears the nodes for the parts of this package, and has each review every proposal. */
public final class Progress {
    /** How often silences and producers are looked at. */
    static final long LOOK_GAP_MS = 40;

    /** A leader that cannot commit goes on making ticks for a moment, so a stall is longer than the gap that it leaves. */
    private static final long STALLED_TICKS_MS = 400;

    private final ClusterView view;
    private final Sightings sightings;
    private final Proofs proofs;
    private final Serving serving;
    private final Doubts doubts;
    private final Silences silences;
    private final Waits waits;
    private final Sickness sickness;
    private boolean isNewLeader;

    /** The view is the sequencer's own. */
    public Progress(Clock clock, Messenger messenger, ClusterView view, ProducerProgress producers) {
        this.view = view;
        sightings = new Sightings(view, producers);
        proofs = new Proofs(view, producers);
        serving = new Serving(view, producers, proofs, sightings);
        doubts = new Doubts(clock, view, messenger::isRefusedBy);
        silences = new Silences(clock, messenger, view, serving, doubts);
        waits = new Waits(view, proofs, serving);
        sickness = new Sickness(view, producers, silences);
    }

    public void onLeaderChanged() {
        isNewLeader = true;
        sightings.onLeaderChanged();
        proofs.onLeaderChanged();
        serving.onLeaderChanged();
        doubts.onLeaderChanged();
        silences.onLeaderChanged();
        waits.onLeaderChanged();
    }

    /** For a voter that may come to lead. */
    public void onLeadersReport(NodeReport report) {
        sightings.add(report);
    }

    public void hear(List<Envelope> envelopes, List<NodeReport> reports, List<Vouch> vouches) {
        for (Vouch vouch : vouches) {
            if (vouch.memberId() < view.members().size()) {
                serving.onVouch(vouch);
                doubts.onVouch(vouch);
                silences.onVouch(vouch);
            }
        }
        for (NodeReport report : reports) {
            if (!sightings.isOvertaken(report)) {
                Optional.ofNullable(sightings.add(report)).ifPresent(member -> serving.onReport(member, report));
                silences.onReport(report);
            }
        }
        envelopes.forEach(waits::onSubmission);
    }

    /** For each proposal. The previous tick's time is 0 if there was none. */
    public void review(long previousTime, long time, Consumer<Decision> decide) {
        Signs signs = new Signs(view);
        if (previousTime > 0) {
            long gapMs = time - previousTime;
            signs.addForAll(gapMs > STALLED_TICKS_MS ? Math.max(gapMs, Signs.STALL_MS) : gapMs);
            if (isNewLeader) {
                // Silences now count from zero, which only the most patient streams can afford.
                signs.addForAll(Patience.MOST_MS);
                doubts.presumeSilentSince(previousTime, time);
            }
        }
        isNewLeader = false;
        silences.review(time, signs, decide);
        doubts.review(signs, silences.doubtMsAt(time), decide);
        serving.review(time, decide);
        signs.decide(decide);
        waits.review(time, signs, decide);
        sightings.review(time);
        proofs.review(time);
    }

    /** For the cluster's status. */
    public List<String> problems() {
        return sickness.problems();
    }
}
