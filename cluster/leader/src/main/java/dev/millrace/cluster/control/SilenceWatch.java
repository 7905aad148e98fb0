package dev.millrace.cluster.control;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Absence;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.engine.time.Edition;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's watch for the delays that no entry node can report: ticks that stopped, nodes that fell silent, and nodes that only their
 * reports get through from. The view lists those that it has stopped waiting for, so that the next leader does not wait again.
 */
final class SilenceWatch {
    /** A firewall can refuse connections too. By now a node that runs behind one has answered every request that it held. */
    private static final long GONE_AFTER_MS = Ticks.SUBMIT_WITHIN_MS;

    /** A report that this node kept from an earlier term says nothing of a node's last minutes. */
    private static final long LAST_REPORT_WITHIN_MS = 1000;

    private static final long LOOK_GAP_MS = 40;
    private static final long LATE_REPORT_MS = 200;

    /** A leader that cannot commit goes on making ticks for a moment, so a stall is longer than the gap that it leaves. */
    private static final long STALLED_TICKS_MS = 400;

    /** What the log takes for a stall. */
    static final long STALL = Patience.MOST_MS + 1;

    /** The same, even if no stream has had a record. */
    static final long LONG_STALL = Patience.UNUSED_STREAMS_MS + 1;

    /** After this long away, a member is taken to have no requests in its sockets that anybody still waits for. */
    private static final long ANY_STREAM_MS = 5 * 60_000;

    private final ClusterView view;
    private final Reports reports;
    private final Predicate<String> refusesConnections;
    private final ToLongFunction<String> frameSilenceMs;
    private final Predicate<Member> isClear;
    private final UnheldSilences unheld;
    /** By id, when each absent member that has refused connections was last seen to. */
    private final Map<Integer, Long> refusedAt = new HashMap<>();

    /** The nodes, members or not, whose last reports told of rows that are held up, and for how long then. */
    private final Map<String, Long> untoldMs = new TreeMap<>();

    /** By member id, what its last report said that the view does not. */
    private final Map<Integer, Change.SendersChanged> unrecorded = new TreeMap<>();

    private long lookedAt;
    private long reportPeriodMs;
    private boolean isNewLeader;

    SilenceWatch(
            ClusterView view,
            Reports reports,
            Predicate<String> refusesConnections,
            ToLongFunction<String> frameSilenceMs,
            Predicate<Member> isClear) {
        this.isClear = isClear;
        unheld = new UnheldSilences(view);
        this.frameSilenceMs = frameSilenceMs;
        this.view = view;
        this.reports = reports;
        this.refusesConnections = refusesConnections;
    }

    void onLeaderChanged() {
        isNewLeader = true;
        refusedAt.clear();
        untoldMs.clear();
        unrecorded.clear();
    }

    void onReport(NodeReport report) {
        Member member = view.member(report.address());
        if (member != null && member.startId() == report.startId() && report.admitted()) {
            noteServed(member, report.senders());
        }
        if (report.untoldMs() > 0) {
            untoldMs.put(report.address(), report.untoldMs());
        } else {
            untoldMs.remove(report.address());
        }
    }

    private void noteServed(Member member, List<Sender> senders) {
        Set<Sender> known = view.sendersOf(member);
        Set<Sender> now = new LinkedHashSet<>(senders);
        if (!now.equals(known)) {
            unrecorded.put(
                    member.id(), new Change.SendersChanged(member.id(), without(now, known), without(known, now)));
        }
    }

    private static List<Sender> without(Set<Sender> all, Set<Sender> some) {
        return all.stream().filter(sender -> !some.contains(sender)).toList();
    }

    /** For each proposal. The previous tick's time is 0 if there was none. */
    void review(long previousTime, long time, Consumer<Decision> decide) {
        long tickGapMs = previousTime > 0 ? time - previousTime : 0;
        long overdueMs = tickGapMs > STALLED_TICKS_MS ? Math.max(tickGapMs, STALL) : tickGapMs;
        if (isNewLeader && previousTime > 0) {
            // Silences now count from zero, which only the most patient streams can afford.
            overdueMs = Math.max(overdueMs, Patience.MOST_MS);
        }
        isNewLeader = false;
        unrecorded.values().forEach(served -> decide.accept(new Decision.Make(served)));
        unrecorded.clear();
        overdueMs = Math.max(overdueMs, longestUntoldMs());
        boolean pastBound = false;
        if (time - lookedAt >= LOOK_GAP_MS) {
            lookedAt = time;
            reportPeriodMs = view.topology().reportPeriodMs();
            List<Absence> absences = new ArrayList<>();
            List<Stranded> stranded = new ArrayList<>();
            for (Member member : view.members()) {
                Absence before = view.absence(member);
                Absence now = member.isReserve() ? null : absenceOf(member, before);
                boolean counts = !member.isLost();
                NodeReport last = before == null && isSilent(member) ? lastWordsOf(member) : null;
                if (last != null) {
                    // Its next start, and the next leader, need not wait for those that know another node.
                    noteServed(member, unseenElsewhere(member, last.senders()));
                }
                if (now != null) {
                    absences.add(now);
                    pastBound |= before == null && !now.ended() && counts;
                    long openMs = openAgainMs(member, time);
                    overdueMs = Math.max(overdueMs, openMs > 0 ? Math.max(LONG_STALL, openMs) : 0);
                    if (!view.isDeclaredLost(member)) {
                        strandedBy(member, (before == null && counts) || openMs > HoldRule.BOUND_MS, time)
                                .ifPresent(stranded::add);
                    }
                } else if (before != null) {
                    refusedAt.remove(member.id());
                    // Rows that waited for it all this time are about to land, unless that process has indeed ended.
                    pastBound |= !before.ended() || before.incarnation() == member.incarnation();
                } else if (counts && !member.isReserve()) {
                    noteIfUnheld(member, time);
                    overdueMs = Math.max(overdueMs, Math.max(overdueMs(member), hasStalled(member) ? STALL : 0));
                }
            }
            unheld.review(time, decide);
            if (!absences.equals(view.absences())) {
                decide.accept(new Decision.Make(new Change.AbsencesChanged(absences)));
            }
            if (!stranded.equals(view.stranded())) {
                decide.accept(new Decision.Make(new Change.StrandedChanged(stranded)));
            }
        }
        if (overdueMs > Patience.LEAST_MS || pastBound) {
            decide.accept(new Decision.AllHeldUp(overdueMs, pastBound));
        }
    }

    private void noteIfUnheld(Member member, long time) {
        if (overdueMs(member) > Patience.LEAST_MS && view.follows(Edition.SEVENTH)) {
            unheld.note(member, isClear.test(member), time - unheardMs(member), time);
        }
    }

    private long unheardMs(Member member) {
        return lastWordsOf(member) == null ? reports.silenceMs(member.address()) : reports.ageMs(member);
    }

    /** The rows are taken to be waiting until the next report says otherwise, or is overdue. */
    private long longestUntoldMs() {
        if (untoldMs.isEmpty()) {
            return 0;
        }
        untoldMs.keySet().removeIf(address -> reports.silenceMs(address) > reportPeriodMs + Patience.MOST_MS);
        return untoldMs.entrySet().stream()
                .mapToLong(node -> Math.min(
                        node.getValue() + reports.silenceMs(node.getKey()),
                        Math.max(node.getValue(), Patience.UNUSED_STREAMS_MS)))
                .max()
                .orElse(0);
    }

    /** A node that starts again takes connections seconds before it reports or reads them. It is waited for anew, up to the bound. */
    private long openAgainMs(Member absent, long time) {
        if (refusesConnections.test(absent.address())) {
            refusedAt.put(absent.id(), time);
        }
        long openMs = time - refusedAt.getOrDefault(absent.id(), time);
        if (openMs > HoldRule.BOUND_MS) {
            refusedAt.remove(absent.id());
        }
        return openMs;
    }

    /** Null if it is heard from, or still waited for. */
    private @Nullable Absence absenceOf(Member member, @Nullable Absence before) {
        if (!isSilent(member)) {
            return reports.of(member) == null ? before : null;
        } else if (before != null) {
            return before;
        }
        long silenceMs = reports.silenceMs(member.address());
        if (refusesConnections.test(member.address()) && silenceMs > GONE_AFTER_MS && hasNoProducerOfItsOwn(member)) {
            return new Absence(member.id(), member.incarnation(), true);
        }
        return silenceMs > HoldRule.BOUND_MS + Patience.MOST_MS
                ? new Absence(member.id(), member.incarnation(), false)
                : null;
    }

    /** One that has been seen at no other node may be keeping its rows until this one restarts. */
    private boolean hasNoProducerOfItsOwn(Member silent) {
        return knowsSendersOf(silent)
                && unseenElsewhere(silent, sendersOf(silent)).stream()
                        .allMatch(sender -> view.catalog().stream(sender.streamId())
                                        .schema()
                                        .watermark()
                                == null);
    }

    /** The view may lack a member's newest producers. But none begins to use one that is being drained, and it stops only once the view has its last report. */
    private boolean knowsSendersOf(Member silent) {
        return lastWordsOf(silent) != null || silent.standing() == Member.Standing.DRAINING;
    }

    private List<Sender> sendersOf(Member silent) {
        NodeReport last = lastWordsOf(silent);
        return last == null ? List.copyOf(view.sendersOf(silent)) : last.senders();
    }

    private Optional<Stranded> strandedBy(Member absent, boolean isNew, long time) {
        Optional<Stranded> known = view.stranded().stream()
                .filter(each -> each.memberId() == absent.id())
                .findAny();
        if (isNew) {
            boolean isKnown = knowsSendersOf(absent) && refusesConnections.test(absent.address());
            known = Optional.of(new Stranded(absent.id(), isKnown ? 0 : time + ANY_STREAM_MS, sendersOf(absent)));
        }
        return known.map(each ->
                        new Stranded(each.memberId(), each.anyStreamUntil(), unseenElsewhere(absent, each.senders())))
                .filter(each -> !each.isOverAt(time));
    }

    /** A start that has yet to see itself admitted knows nothing of the last one's producers. */
    private @Nullable NodeReport lastWordsOf(Member silent) {
        NodeReport last = reports.lastOf(silent);
        boolean isOld = reports.ageMs(silent) > reports.silenceMs(silent.address()) + LAST_REPORT_WITHIN_MS;
        return last == null || isOld || !last.admitted() ? null : last;
    }

    /** Only a later request shows that a producer knows another node. One that came from there may have been moved for good. */
    private List<Sender> unseenElsewhere(Member silent, List<Sender> senders) {
        Long2LongMap unseenSince = new Long2LongOpenHashMap();
        NodeReport last = lastWordsOf(silent);
        long silentSince = view.time() - reports.silenceMs(silent.address());
        senders.forEach(sender -> unseenSince.put(sender.producer(), last == null ? silentSince : 0));
        for (Sighting own : last == null ? List.<Sighting>of() : last.sightings()) {
            unseenSince.mergeLong(own.sender().producer(), own.at(), Math::max);
        }
        for (Member other : senders.isEmpty() ? List.<Member>of() : view.members()) {
            NodeReport report = isSilent(other) ? null : reports.of(other);
            for (Sighting sighting : report == null ? List.<Sighting>of() : report.sightings()) {
                long producer = sighting.sender().producer();
                if (producer != Sender.UNNAMED
                        && !sighting.isInherited()
                        && sighting.at() >= unseenSince.get(producer)) {
                    unseenSince.remove(producer);
                }
            }
        }
        return senders.stream()
                .filter(sender -> unseenSince.containsKey(sender.producer()) && isLive(sender.streamId()))
                .toList();
    }

    private boolean isLive(int streamId) {
        return streamId < view.catalog().nextStreamId() && view.catalog().isLive(view.catalog().stream(streamId));
    }

    /**
     * A report may be due 250 ms after the last, so it alone would take a much shorter pause for a stall. Any other message shows that the node
     * ran since, and {@link Doubts} may know that no rows wait for it. The last leader's silence began before this one was listening.
     */
    private boolean hasStalled(Member member) {
        return unheardMs(member) > Math.max(Patience.STALL_MS, reportPeriodMs + LATE_REPORT_MS)
                && frameSilenceMs.applyAsLong(member.address()) > STALLED_TICKS_MS
                && !isClear.test(member);
    }

    private boolean isSilent(Member member) {
        return overdueMs(member) > Patience.MOST_MS;
    }

    private long overdueMs(Member member) {
        return reports.silenceMs(member.address()) - reportPeriodMs;
    }
}
