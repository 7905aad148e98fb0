package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Watermark;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows for whom each stream is owed a hold, and lets its watermark run for as long as all of them are <em>keeping up</em>.
 *
 * <p>A producer keeps up if a request of its own, with no hole in the numbers before it, was accepted within the stream's patience, and its
 * stamps are still that far ahead of the watermark. Whatever it has yet to get into the log was sent later, so that is not yet overdue, wherever
 * it lies. This is asked again and again, since the next request may go to the sick node. A producer that states its progress needs none of
 * it, because the stream waits for its word.
 */
final class Waits {
    private static final class Wait {
        final Watermark rule;
        final long patienceMs;
        final long holesFrom;

        /** The members that may be holding its rows up. */
        final Set<Integer> memberIds = new HashSet<>();

        /** Their producers, each with one member that serves it. One stays until it has both left that member and kept up. */
        final Map<Sender, Integer> awaited = new LinkedHashMap<>();

        long signAt;
        boolean hasHadProducers;

        /** It has a producer with no id, whose requests show nothing of each other. */
        boolean hasUnnamed;

        Wait(Watermark rule, long patienceMs, long holesFrom) {
            this.rule = rule;
            this.patienceMs = patienceMs;
            this.holesFrom = holesFrom;
        }
    }

    private final ClusterView view;
    private final ProducerProgress producers;

    /** By stream. */
    private final Map<Integer, Wait> waits = new TreeMap<>();

    /** Those of all the waits. */
    private final Set<Integer> memberIds = new TreeSet<>();

    private int[] keepingUp = {};
    private long lookedAt;

    /** A hold that was owed by then may be for producers that nobody can name. */
    private long unknownSignAt;

    Waits(ClusterView view, ProducerProgress producers) {
        this.view = view;
        this.producers = producers;
    }

    /** Its first proposal has a sign for all, so whoever the last leader waited for is awaited again. */
    void onLeaderChanged() {
        waits.clear();
        memberIds.clear();
        keepingUp = new int[0];
    }

    void onSubmission(Envelope envelope) {
        Submission submission = envelope.submission();
        if ((submission instanceof Submission.Stalled stalled ? stalled.sign() : submission)
                instanceof Submission.HeldUp sign) {
            Integer streamId = sign.streamId();
            Member member = memberWith(envelope.incarnation());
            if (streamId == null || member == null) {
                unknownSignAt = Math.max(unknownSignAt, view.time() + sign.retryAfterMs());
            } else {
                await(streamId, member.id());
            }
        } else if (submission instanceof Submission.NodeHeldUp sign
                && sign.memberId() < view.members().size()) {
            view.streamsServedBy(view.member(sign.memberId())).forEach(stream -> await(stream.id(), sign.memberId()));
        }
    }

    private @Nullable Member memberWith(int incarnation) {
        return view.members().stream()
                .filter(member -> member.incarnation() == incarnation)
                .findAny()
                .orElse(null);
    }

    /** For each proposal, with the leader's own signs in it. */
    void review(long time, Signs signs, Consumer<Decision> decide) {
        if (!view.waitsOnlyForServingNodes()) {
            return;
        }
        if (signs.areForAll()) {
            view.members()
                    .forEach(member -> view.streamsServedBy(member).forEach(stream -> await(stream.id(), member.id())));
        }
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

    private void await(int streamId, int memberId) {
        StreamInfo stream = view.catalog().isLive(streamId) ? view.catalog().stream(streamId) : null;
        Watermark rule = stream == null ? null : stream.schema().watermark();
        if (rule == null || rule.isDerived() || !view.waitsOnlyForServingNodes()) {
            return;
        }
        Wait wait = waits.computeIfAbsent(
                streamId, id -> new Wait(rule, Patience.of(stream), view.time() - HoldRule.GRACE_MS));
        wait.signAt = view.time();
        if (wait.memberIds.add(memberId)) {
            memberIds.add(memberId);
            lookedAt = 0;
        }
    }

    private void look(long time) {
        waits.entrySet()
                .removeIf(each -> view.time() - each.getValue().signAt > HoldRule.GRACE_MS
                        && view.spells(each.getKey()).heldUntil() <= view.time());
        if (waits.isEmpty()) {
            memberIds.clear();
        }
        memberIds.forEach(memberId -> view.sendersOf(view.member(memberId)).forEach(sender -> add(sender, memberId)));
        keepingUp = waits.entrySet().stream()
                .filter(each -> isKeepingUp(each.getKey(), each.getValue(), time))
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }

    private void add(Sender sender, int memberId) {
        Wait wait = waits.get(sender.streamId());
        if (wait != null && !wait.hasUnnamed && wait.memberIds.contains(memberId)) {
            wait.awaited.put(sender, memberId);
            wait.hasHadProducers = true;
            wait.hasUnnamed = sender.producer() == Sender.UNNAMED;
        }
    }

    private boolean isKeepingUp(int streamId, Wait wait, long time) {
        if (wait.hasUnnamed || !wait.hasHadProducers) {
            return false;
        }
        Set<Long> stating = producers.statedAt(streamId).keySet();
        boolean areAll = true;
        for (Iterator<Map.Entry<Sender, Integer>> all = wait.awaited.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Sender, Integer> each = all.next();
            Sender sender = each.getKey();
            if (!stating.contains(sender.producer()) && !isKeepingUp(sender, wait, time)) {
                areAll = false;
            } else if (!view.sendersOf(view.member(each.getValue())).contains(sender)) {
                all.remove();
            }
        }
        return areAll;
    }

    private boolean isKeepingUp(Sender sender, Wait wait, long time) {
        long dueBy = time - wait.patienceMs;
        return producers.unbrokenAt(sender, wait.holesFrom) >= dueBy
                && producers
                        .lastOnTime(sender)
                        .filter(last -> last.at() >= dueBy && last.stamp() - wait.patienceMs >= wait.rule.behind(time))
                        .isPresent();
    }
}
