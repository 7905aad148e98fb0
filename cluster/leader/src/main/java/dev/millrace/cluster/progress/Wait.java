package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Watermark;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * One stream's wait for the producers of the nodes that may be holding its rows up, from the first sign until its hold is over.
 *
 * <p>A producer is <em>keeping up</em> while its last {@linkplain Proofs proof} is within the stream's patience. This is asked again and again,
 * since its next request may go to the sick node. A producer that states its progress needs none of it, because the stream waits for its word.
 */
final class Wait {
    private record Awaited(int memberId, Sender sender) {}

    private final ClusterView view;
    private final Proofs proofs;
    private final Serving serving;
    private final StreamInfo stream;
    private final long begunAt;
    private final Set<Integer> memberIds = new HashSet<>();
    private final Set<Awaited> awaited = new LinkedHashSet<>();

    /** Those that have both left their member and kept up. */
    private final Set<Awaited> settled = new HashSet<>();

    private long signAt;

    /** It has a producer with no id, whose requests show nothing of each other. */
    private boolean hasUnnamed;

    Wait(ClusterView view, Proofs proofs, Serving serving, StreamInfo stream) {
        this.view = view;
        this.proofs = proofs;
        this.serving = serving;
        this.stream = stream;
        begunAt = view.time();
    }

    /** Returns whether the member is new to it. */
    boolean onSign(int memberId) {
        signAt = view.time();
        return memberIds.add(memberId);
    }

    void onServed(Sender sender, int memberId) {
        if (!hasUnnamed && memberIds.contains(memberId)) {
            awaited.add(new Awaited(memberId, sender));
            hasUnnamed = sender.producer() == Sender.UNNAMED;
        }
    }

    boolean isOver() {
        return view.time() - signAt > HoldRule.GRACE_MS
                && view.spells(stream.id()).heldUntil() <= view.time();
    }

    boolean areAllKeepingUp(long time) {
        Watermark rule = stream.schema().watermark();
        if (rule == null
                || hasUnnamed
                || awaited.isEmpty()
                || !view.catalog().isLive(stream)
                || rule.isReplay(view.watermarks(stream.id()).at(view.time()), view.time())) {
            return false;
        }
        boolean areAll = true;
        for (Awaited each : awaited) {
            if (!serving.hasLeft(each.memberId, each.sender)) {
                settled.remove(each);
                areAll &= isKeepingUp(each.sender, time);
            } else if (settled.contains(each) || isKeepingUp(each.sender, time)) {
                settled.add(each);
            } else {
                areAll = false;
            }
        }
        return areAll;
    }

    private boolean isKeepingUp(Sender sender, long time) {
        return proofs.statedAt(sender) > 0 || proofs.latestOf(sender, begunAt).clearAt() >= time - Patience.of(stream);
    }
}
