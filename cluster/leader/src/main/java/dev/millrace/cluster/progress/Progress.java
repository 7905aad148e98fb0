package dev.millrace.cluster.progress;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hears the nodes for the parts of this package, and has each review every proposal. */
public final class Progress {
    /** How often silences and producers are looked at. */
    static final long LOOK_GAP_MS = 40;

    /** A leader that cannot commit goes on making ticks for a moment, so a stall is longer than the gap that it leaves. */
    private static final long STALLED_TICKS_MS = 400;

    private static final long OTHERS_REPORT_WITHIN_MS = 700;

    private final Clock clock;
    private final ClusterView view;
    private final Sightings sightings;
    private final Proofs proofs;
    private final Serving serving;
    private final Doubts doubts;
    private final Silences silences;
    private final Waits waits;
    private final Sickness sickness;
    private final StallLog stallLog = new StallLog();

    /** By incarnation. It is made again when one is missing. */
    private final Map<Integer, Integer> memberIds = new HashMap<>();

    private boolean isNewLeader;

    /** At the last proposal, how far this node's wall clock was ahead of its steady one, and the voters' clocks of the tick. */
    private long wallLeadMs;

    private long votersLeadMs;

    /** When this node's own clock last stepped forward. */
    private long steppedAt;

    /** The view is the sequencer's own. */
    public Progress(Clock clock, Messenger messenger, ClusterView view, ProducerProgress producers) {
        this.clock = clock;
        this.view = view;
        sightings = new Sightings(view, producers);
        proofs = new Proofs(view, producers);
        serving = new Serving(view, producers, proofs, sightings);
        doubts = new Doubts(clock, view, messenger::isRefusedBy, stallLog);
        silences = new Silences(clock, messenger, view, serving, doubts, stallLog);
        waits = new Waits(view, proofs, serving);
        sickness = new Sickness(view, producers, silences);
    }

    public void onLeaderChanged() {
        isNewLeader = true;
        memberIds.clear();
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
        for (Envelope envelope : envelopes) {
            if (isSign(envelope.submission())) {
                Member sender = senderOf(envelope);
                waits.onSign(envelope.submission(), sender);
                if (sender != null) {
                    stallLog.onSign(envelope.submission(), sender.address());
                }
            }
        }
    }

    private static boolean isSign(Submission submission) {
        return submission instanceof Submission.HeldUp
                || submission instanceof Submission.Stalled
                || submission instanceof Submission.NodeHeldUp
                || submission instanceof Submission.LandingLate;
    }

    /** In a stall every node gives signs, so a search of all members for each would grow as their square. */
    private @Nullable Member senderOf(Envelope envelope) {
        Integer known = memberIds.get(envelope.incarnation());
        if (known == null) {
            memberIds.clear();
            view.members().forEach(member -> memberIds.put(member.incarnation(), member.id()));
            known = memberIds.get(envelope.incarnation());
        }
        Member member = known == null ? null : view.member(known);
        return member != null && member.incarnation() == envelope.incarnation() ? member : null;
    }

    /** For each proposal. The previous tick's time is 0 if there was none. See {@link Decision.ClocksAhead}. */
    public void review(long previousTime, long time, long clocksAheadMs, Consumer<Decision> decide) {
        Signs signs = new Signs(view);
        long stepDoubtMs = reviewSteps(previousTime, time, clocksAheadMs, signs);
        if (previousTime > 0) {
            long gapMs = time - previousTime;
            signs.addForAll(gapMs > STALLED_TICKS_MS ? Math.max(gapMs, Signs.STALL_MS) : gapMs);
            stallLog.onTicksStopped(gapMs > STALLED_TICKS_MS ? gapMs : 0);
            if (isNewLeader) {
                // Silences now count from zero, which only the most patient streams can afford.
                signs.addForAll(Patience.MOST_MS);
                doubts.presumeSilentSince(previousTime, time);
            }
        }
        isNewLeader = false;
        silences.review(time, signs, decide);
        doubts.review(signs, Math.max(stepDoubtMs, silences.doubtMsAt(time)), decide);
        serving.review(time, decide);
        signs.decide(decide);
        waits.review(time, signs, decide);
        sightings.review(time);
        proofs.review(time);
        stallLog.review(time);
    }

    /**
     * The steady clock stops with a suspended machine, so a step forward of most voters' clocks cannot be told from a stall. This node sees its
     * own step before the others report theirs. Returns how long windows must stay open for that.
     */
    private long reviewSteps(long previousTime, long time, long clocksAheadMs, Signs signs) {
        long ownStepMs = clock.wallMs() - clock.steadyMs() - wallLeadMs;
        wallLeadMs += ownStepMs;
        if (!isNewLeader && previousTime > 0) {
            steppedAt = ownStepMs > Patience.MOST_MS ? previousTime : steppedAt;
            signs.addForAll(clocksAheadMs - votersLeadMs > Patience.MOST_MS ? Signs.STALL_MS : 0);
        }
        votersLeadMs = clocksAheadMs;
        return time - steppedAt <= OTHERS_REPORT_WITHIN_MS ? time - steppedAt + Doubts.LEEWAY_MS : 0;
    }

    /** For the cluster's status. */
    public List<String> problems() {
        return sickness.problems();
    }
}
