package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Landed;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One stream's wait for the producers of the nodes that may be holding its rows up, from the first sign until its hold and marks are over.
 *
 * <p>A producer is <em>keeping up</em> if a request of its own, with no hole in the numbers before it, was accepted within the stream's patience,
 * and its stamps are still that far ahead of the watermark. Whatever it has yet to get into the log was sent later, so that is not yet overdue,
 * wherever it lies. This is asked again and again, since the next request may go to the sick node. A producer that states its progress needs none
 * of it, because the stream waits for its word.
 */
final class Wait {
    /** A window that holds more delays than this is marked. */
    private static final int MOST_LANDED = 32;

    private final ClusterView view;
    private final ProducerProgress producers;
    private final StreamInfo stream;
    private final long begunAt;
    private final Set<Integer> memberIds = new HashSet<>();

    /** Those members' producers, each with one of them that serves it. */
    private final Map<Sender, Integer> awaited = new LinkedHashMap<>();

    /** Those that have both left that member and kept up. */
    private final Set<Sender> settled = new HashSet<>();

    private long signAt;

    /** It has a producer with no id, whose requests show nothing of each other. */
    private boolean hasUnnamed;

    /** Rows may have been given up, or the marks began before it did. */
    private boolean mayLackRows;

    Wait(ClusterView view, ProducerProgress producers, StreamInfo stream) {
        this.view = view;
        this.producers = producers;
        this.stream = stream;
        begunAt = view.time();
        mayLackRows = view.spells(stream.id()).delayedBefore() > begunAt;
    }

    /** Returns whether the member is new to it. */
    boolean onSign(int memberId, boolean isOverload) {
        signAt = view.time();
        mayLackRows |= isOverload;
        return memberIds.add(memberId);
    }

    void onServed(Sender sender, int memberId) {
        if (!hasUnnamed && memberIds.contains(memberId)) {
            awaited.put(sender, memberId);
            settled.remove(sender);
            hasUnnamed = sender.producer() == Sender.UNNAMED;
        }
    }

    boolean isOver() {
        Spells spells = view.spells(stream.id());
        return view.time() - signAt > HoldRule.GRACE_MS
                && spells.heldUntil() <= view.time()
                && (spells.delayedBefore() <= view.time() || hasUnnamed);
    }

    boolean areAllKeepingUp(long time) {
        Watermark rule = stream.schema().watermark();
        if (rule == null || hasUnnamed || awaited.isEmpty()) {
            return false;
        }
        Set<Long> stating = producers.statedAt(stream.id()).keySet();
        boolean areAll = true;
        for (Map.Entry<Sender, Integer> each : awaited.entrySet()) {
            Sender sender = each.getKey();
            if (settled.contains(sender)) {
                continue;
            }
            if (!stating.contains(sender.producer()) && !isKeepingUp(sender, rule, time)) {
                areAll = false;
            } else if (!view.sendersOf(view.member(each.getValue())).contains(sender)) {
                settled.add(sender);
            }
        }
        return areAll;
    }

    private boolean isKeepingUp(Sender sender, Watermark rule, long time) {
        long patienceMs = Patience.of(stream);
        return producers.unbrokenAt(sender, begunAt - HoldRule.GRACE_MS) >= time - patienceMs
                && producers
                        .lastOnTime(sender)
                        .filter(last ->
                                last.at() >= time - patienceMs && last.stamp() - patienceMs >= rule.behind(time))
                        .isPresent();
    }

    /** Once it is over: says so if the stream's last delay was all its own, and left no row out. */
    Optional<Decision.Landing> landing(long unknownSignAt) {
        List<Gap> delays = view.shortfalls().delays().getOrDefault(stream.id(), List.of());
        Gap last = delays.isEmpty() ? null : delays.get(delays.size() - 1);
        if (last == null || last.to() <= begunAt || last.to() > view.time() || mayLackRows || hasUnnamed) {
            return Optional.empty();
        }
        long from = Math.min(last.from(), begunAt) - HoldRule.GRACE_MS;
        boolean hasLanded = !awaited.isEmpty()
                && last.from() >= begunAt - HoldRule.GRACE_MS
                && unknownSignAt < from
                && view.sourceLosses().lastOf(stream.id()).to() <= last.from()
                && awaited.keySet().stream()
                        .allMatch(sender -> producers.hasLandedAll(sender, from) && hasCaughtUp(sender));
        return hasLanded ? Optional.of(landingOf(delays)) : Optional.empty();
    }

    /**
     * Numbers show nothing of rows that a producer has yet to send. Only fresh stamps do, so a stream with no watermark never qualifies. A request
     * that was accepted just after the last sign may have lain in the stall, ahead of others that never came.
     */
    private boolean hasCaughtUp(Sender sender) {
        return producers
                .lastOnTime(sender)
                .filter(last -> last.at() >= signAt + Patience.MOST_MS && last.at() - last.stamp() <= Patience.STALL_MS)
                .isPresent();
    }

    /** The log keeps only the newest word for each stream, so that repeats the earlier delays which landed. */
    private Decision.Landing landingOf(List<Gap> delays) {
        long since = delays.size() < 2 ? 0 : delays.get(delays.size() - 2).to();
        List<Landed> earlier = view.spells(stream.id()).landings();
        List<Gap> spans = new ArrayList<>();
        if (!earlier.isEmpty() && earlier.get(earlier.size() - 1).through() == since) {
            spans.addAll(earlier.get(earlier.size() - 1).spans());
            since = earlier.get(earlier.size() - 1).since();
        }
        spans.add(delays.get(delays.size() - 1));
        if (spans.size() > MOST_LANDED) {
            since = spans.remove(0).to();
        }
        return new Decision.Landing(stream.id(), since, spans);
    }
}
