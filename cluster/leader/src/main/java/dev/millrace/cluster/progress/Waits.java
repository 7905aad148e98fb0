package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns each sign into its streams' {@link Wait}s, and tells the log what those find. */
final class Waits {
    private final ClusterView view;
    private final Proofs proofs;
    private final Serving serving;

    /** By stream. */
    private final Map<Integer, Wait> waits = new HashMap<>();

    /** Those of all the waits. */
    private final Set<Integer> memberIds = new TreeSet<>();

    /** Those that have given a sign for all their streams since the last proposal, however often. */
    private final Set<Integer> heldUpMemberIds = new TreeSet<>();

    private int[] keepingUp = {};
    private long lookedAt;

    /** The last sign, and the wait that it asked for, of rows whose producers nobody can name. */
    private long unknownSignAt;

    Waits(ClusterView view, Proofs proofs, Serving serving) {
        this.view = view;
        this.proofs = proofs;
        this.serving = serving;
    }

    /** Its first proposal has a sign for all, so whoever the last leader waited for is awaited again. */
    void onLeaderChanged() {
        waits.clear();
        memberIds.clear();
        heldUpMemberIds.clear();
        keepingUp = new int[0];
    }

    /** The sender is null unless it is a member's present start. */
    void onSign(Submission submission, @Nullable Member sender) {
        Submission bare = submission instanceof Submission.Stalled stalled ? stalled.sign() : submission;
        if (bare instanceof Submission.HeldUp sign) {
            onHeldUp(sign, sender);
        } else if (bare instanceof Submission.LandingLate rows) {
            onHeldUp(new Submission.HeldUp(rows.streamId(), 0), sender);
        } else if (bare instanceof Submission.NodeHeldUp sign
                && sign.memberId() < view.members().size()) {
            heldUpMemberIds.add(sign.memberId());
        }
    }

    private void onHeldUp(Submission.HeldUp sign, @Nullable Member member) {
        Integer streamId = sign.streamId();
        if (streamId == null || member == null) {
            unknownSignAt = Math.max(unknownSignAt, view.time() + sign.retryAfterMs());
        } else {
            await(streamId, member.id());
        }
    }

    /** For each proposal, with the leader's own signs in it. */
    void review(long time, Signs signs, Consumer<Decision> decide) {
        if (signs.areForAll()) {
            view.members().forEach(this::awaitAllOf);
        } else {
            heldUpMemberIds.forEach(memberId -> awaitAllOf(view.member(memberId)));
        }
        heldUpMemberIds.clear();
        signs.streamsByMember()
                .forEach((memberId, streamIds) -> streamIds.forEach(streamId -> await(streamId, memberId)));
        unknownSignAt = signs.hasUnknownSenders() ? Math.max(unknownSignAt, time) : unknownSignAt;
        if (!waits.isEmpty() && time - lookedAt >= Progress.LOOK_GAP_MS) {
            lookedAt = time;
            look(time);
        }
        if (keepingUp.length > 0 && time - unknownSignAt > HoldRule.GRACE_MS + Patience.MOST_MS) {
            decide.accept(new Decision.KeepingUp(keepingUp));
        }
    }

    private void awaitAllOf(Member member) {
        view.streamsServedBy(member).forEach(stream -> await(stream.id(), member.id()));
    }

    private void await(int streamId, int memberId) {
        if (!view.waitsOnlyForServingNodes() || !view.catalog().isLive(streamId)) {
            return;
        }
        StreamInfo stream = view.catalog().stream(streamId);
        if (!stream.schema().isDerived()
                && waits.computeIfAbsent(streamId, id -> new Wait(view, proofs, serving, stream))
                        .onSign(memberId)) {
            memberIds.add(memberId);
            lookedAt = 0;
        }
    }

    private void look(long time) {
        for (int memberId : memberIds) {
            for (Sender sender : view.sendersOf(view.member(memberId))) {
                Wait wait = waits.get(sender.streamId());
                if (wait != null) {
                    wait.onServed(sender, memberId);
                }
            }
        }
        waits.values().removeIf(Wait::isOver);
        if (waits.isEmpty()) {
            memberIds.clear();
        }
        keepingUp = waits.entrySet().stream()
                .filter(each -> each.getValue().areAllKeepingUp(time))
                .mapToInt(Map.Entry::getKey)
                .sorted()
                .toArray();
    }
}
