package dev.millrace.cluster.progress;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Decision.StreamsHeldUp.Severity;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Absence;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches for the delays that a node cannot report as signs: it has fallen silent, or only its reports get through. */
final class Silences {
    /** A report may be this late before its absence alone is a stall. */
    private static final long LATE_REPORT_MS = 200;

    enum State {
        HEARD,
        /** Its report is overdue. The streams that it serves wait. */
        SILENT,
        /** The wait has run out, and those streams are marked instead. The view says so, so that the next leader does not wait again. */
        AWAY
    }

    /** Once a sign is that of a stall, it can grow no stronger, and each repeat is work for every stream that it names. */
    private static final long REPEAT_GAP_MS = 250;

    /** @param streams those that a node which has yet to be admitted has named, or null if the rows may be for any */
    private record Untold(
            long forMs, long reportedAtMs, @Nullable List<StreamInfo> streams) {}

    private final Clock clock;
    private final Messenger messenger;
    private final ClusterView view;
    private final Serving serving;
    private final Doubts doubts;
    private final StallLog stallLog;

    /** By member id, when it last reported to this leader. A start counts only once it has a view, and so can tell of its own delays. */
    private final Map<Integer, Long> reportedAtMs = new HashMap<>();

    /** By member id, when this leader first listened for it. */
    private final Map<Integer, Long> awaitedFromMs = new HashMap<>();

    /** By member id, when it last had rows whose stream it could not name. */
    private final Map<Integer, Long> hadUnknownRowsAtMs = new HashMap<>();

    /** By address, the nodes whose last reports told of rows that are held up. Some may be no members yet. */
    private final Map<String, Untold> untold = new TreeMap<>();

    /** By address, when each node last gave a sign of a stall. */
    private final Map<String, Long> stalledAt = new HashMap<>();

    private long lookedAt;
    private long reportPeriodMs;

    /** The earliest time since which a producer that has been getting past its silent member may be waiting for it, with no mark. */
    private long doubtedFrom = Long.MAX_VALUE;

    Silences(Clock clock, Messenger messenger, ClusterView view, Serving serving, Doubts doubts, StallLog stallLog) {
        this.stallLog = stallLog;
        this.clock = clock;
        this.messenger = messenger;
        this.view = view;
        this.serving = serving;
        this.doubts = doubts;
    }

    void onLeaderChanged() {
        reportedAtMs.clear();
        awaitedFromMs.clear();
        untold.clear();
        stalledAt.clear();
        doubtedFrom = Long.MAX_VALUE;
    }

    /** One that wakes vouches for its new producers before it reports. Those have not been waiting all the while. */
    void onVouch(Vouch vouch) {
        if (view.absence(view.member(vouch.memberId())) != null) {
            reportedAtMs.put(vouch.memberId(), clock.steadyMs());
        }
        if (vouch.waiting().length > 0) {
            hadUnknownRowsAtMs.put(vouch.memberId(), clock.steadyMs());
        }
    }

    void onReport(NodeReport report) {
        Member member = view.member(report.address());
        if (member != null && member.startId() == report.startId() && report.admitted()) {
            reportedAtMs.put(member.id(), clock.steadyMs());
        }
        if (report.untoldMs() > 0) {
            untold.put(report.address(), new Untold(report.untoldMs(), clock.steadyMs(), streamsNamedIn(report)));
        } else {
            untold.remove(report.address());
        }
    }

    private @Nullable List<StreamInfo> streamsNamedIn(NodeReport report) {
        Set<Sender> named = report.sightings().stream()
                .map(NodeReport.Sighting::sender)
                .filter(Sender::isOfNameOnly)
                .collect(Collectors.toSet());
        return named.isEmpty() || !view.waitsOnlyForServingNodes()
                ? null
                : view.catalog().liveStreams().stream()
                        .filter(stream ->
                                named.contains(Sender.ofName(stream.name().key())))
                        .toList();
    }

    /** For each proposal. */
    void review(long time, Signs signs, Consumer<Decision> decide) {
        if (time - lookedAt < Progress.LOOK_GAP_MS) {
            return;
        }
        lookedAt = time;
        reportPeriodMs = view.topology().reportPeriodMs();
        stalledAt.values().removeIf(at -> time - at >= REPEAT_GAP_MS);
        reviewUntold(time, signs);
        doubtedFrom = Long.MAX_VALUE;
        List<Absence> absences = new ArrayList<>();
        List<Stranded> stranded = new ArrayList<>();
        for (Member member : view.members()) {
            awaitedFromMs.putIfAbsent(member.id(), clock.steadyMs());
            State state = stateOf(member);
            Absence before = view.absence(member);
            boolean isAwaited = !member.isLost() && (before != null ? !before.ended() : !isGone(member));
            if (state == State.HEARD) {
                serving.endWatch(member);
                if (isAwaited && before != null) {
                    // The rows that waited all this time are about to land.
                    signs.add(member, strandedStreamsOf(member), Severity.PAST_BOUND);
                }
                continue;
            }
            Map<Sender, Long> clearAt = view.sendersOf(member).isEmpty()
                    ? Map.of()
                    : serving.reviewSilent(member, time - silenceMs(member), hasEnded(member), time);
            if (state == State.SILENT) {
                if (isAwaited) {
                    signOverdue(member, clearAt, time, signs);
                }
                continue;
            }
            absences.add(before != null ? before : new Absence(member.id(), member.incarnation(), isGone(member)));
            List<Sender> pastBound = List.of();
            if (!view.isDeclaredLost(member)) {
                pastBound = clearAt.keySet().stream()
                        .filter(sender -> time - clearAt.getOrDefault(sender, 0L) > HoldRule.BOUND_MS)
                        .toList();
                pastBound.forEach(clearAt::remove);
                if (!clearAt.isEmpty()) {
                    signOverdue(member, clearAt, time, signs);
                }
                Stranded rows =
                        new Stranded(member.id(), anyStreamUntil(member, before == null && isAwaited, time), pastBound);
                if (!rows.isOverAt(time)) {
                    stranded.add(rows);
                }
            }
            signChangesOfStranded(member, pastBound, before == null && isAwaited, time, signs);
        }
        if (!absences.equals(view.absences())) {
            decide.accept(new Decision.Make(new Change.AbsencesChanged(absences)));
        }
        if (!stranded.equals(view.stranded())) {
            decide.accept(new Decision.Make(new Change.StrandedChanged(stranded)));
        }
    }

    /** How long windows must stay open for the producers of silent members. */
    long doubtMsAt(long time) {
        return time - Math.min(time, doubtedFrom);
    }

    /** A stream is as overdue as the member, or as the producer there that has gone longest with no proof, whichever is less. */
    private void signOverdue(Member silent, Map<Sender, Long> clearAt, long time, Signs signs) {
        long overdueMs = Math.max(overdueMs(silent), hasStalled(silent) ? Signs.STALL_MS : 0);
        boolean isNews = isNews(silent.address(), overdueMs, time);
        if (!view.waitsOnlyForServingNodes()) {
            signs.addForAll(isNews ? overdueMs : 0);
            return;
        }
        Map<Integer, Long> byStream = new TreeMap<>();
        clearAt.forEach((sender, at) -> byStream.merge(sender.streamId(), at, Math::min));
        byStream.forEach((streamId, at) -> {
            boolean isMarked = view.spells(streamId).delayedBefore() > time;
            if (!isMarked && time - at < silenceMs(silent)) {
                doubtedFrom = Math.min(doubtedFrom, at);
            }
            if (isNews || time - at <= Patience.MOST_MS + REPEAT_GAP_MS) {
                if (Math.min(overdueMs, time - at) > Patience.MOST_MS) {
                    stallLog.add(StallLog.Cause.SILENT, silent.address());
                }
                signs.addOverdue(silent, view.catalog().stream(streamId), Math.min(overdueMs, time - at));
            }
        });
    }

    /** Once a stream no longer has rows that may be waiting for the member, their backlog lands, and only a sign gives the stall that end. A sender that has lapsed has none. */
    private void signChangesOfStranded(Member away, List<Sender> pastBound, boolean isNew, long time, Signs signs) {
        List<StreamInfo> streams = streamsOf(pastBound.stream());
        if (isNew) {
            signs.add(away, streams, Severity.PAST_BOUND);
        } else if (view.waitsOnlyForServingNodes()) {
            Set<Integer> ids = streams.stream().map(StreamInfo::id).collect(Collectors.toSet());
            Stream<Sender> outstanding = strandedAt(away)
                    .filter(sender -> !view.expectationOf(away, sender).hasLapsedAt(time));
            List<StreamInfo> freed = streamsOf(outstanding).stream()
                    .filter(stream -> !ids.contains(stream.id()))
                    .toList();
            signs.add(away, freed, Severity.STALLED);
        }
    }

    private boolean isNews(String address, long overdueMs, long time) {
        return overdueMs <= Patience.MOST_MS || stalledAt.putIfAbsent(address, time) == null;
    }

    State stateOf(Member member) {
        boolean isOverdue = overdueMs(member) > Patience.LEAST_MS;
        if (member.isReserve()) {
            return State.HEARD;
        } else if (view.absence(member) != null) {
            return isOverdue || !reportedAtMs.containsKey(member.id()) ? State.AWAY : State.HEARD;
        } else if (silenceMs(member) > HoldRule.BOUND_MS + Patience.MOST_MS) {
            return State.AWAY;
        }
        return isOverdue ? State.SILENT : State.HEARD;
    }

    long silenceMs(Member member) {
        long nowMs = clock.steadyMs();
        return nowMs - reportedAtMs.getOrDefault(member.id(), awaitedFromMs.getOrDefault(member.id(), nowMs));
    }

    private long overdueMs(Member member) {
        return silenceMs(member) - reportPeriodMs;
    }

    /**
     * A report may be due 250 ms after the last, so it alone would take a much shorter pause for a stall. Any other message shows that the node
     * ran since, and {@link Doubts} may know that no rows wait for it.
     */
    private boolean hasStalled(Member member) {
        return overdueMs(member) > LATE_REPORT_MS
                && messenger.silenceMs(member.address()) > Doubts.STALLED_MS
                && !doubts.isClear(member);
    }

    /** One that has returned may also serve others by now, whose producers had left and whose stale copies it has just read. */
    private List<StreamInfo> strandedStreamsOf(Member member) {
        return streamsOf(strandedAt(member));
    }

    private Stream<Sender> strandedAt(Member member) {
        return view.stranded().stream()
                .filter(rows -> rows.memberId() == member.id())
                .flatMap(rows -> rows.senders().stream());
    }

    private List<StreamInfo> streamsOf(Stream<Sender> senders) {
        return senders.map(Sender::streamId)
                .distinct()
                .filter(view.catalog()::isLive)
                .map(view.catalog()::stream)
                .toList();
    }

    /** A firewall can refuse connections too. By now a node that runs behind one has answered every request that it held. */
    private boolean hasEnded(Member silent) {
        return silenceMs(silent) > Ticks.SUBMIT_WITHIN_MS && messenger.isRefusedBy(silent.address());
    }

    /** Even a stream that waits for every node need not wait for this one. */
    private boolean isGone(Member silent) {
        return view.sendersOf(silent).isEmpty() && hasEnded(silent);
    }

    private long anyStreamUntil(Member away, boolean isNew, long time) {
        return view.waitsOnlyForServingNodes() || hasEnded(away)
                ? 0
                : view.stranded().stream()
                        .filter(each -> each.memberId() == away.id())
                        .mapToLong(Stranded::anyStreamUntil)
                        .reduce(isNew ? time + Patience.SERVES_FOR_MS : 0, Math::max);
    }

    /** The rows are taken to be waiting until the next report says otherwise, or is overdue. */
    private void reviewUntold(long time, Signs signs) {
        long nowMs = clock.steadyMs();
        untold.values().removeIf(rows -> nowMs - rows.reportedAtMs > reportPeriodMs + Patience.MOST_MS);
        untold.forEach((address, rows) -> {
            long overdueMs = rows.forMs + nowMs - rows.reportedAtMs;
            Member member = view.member(address);
            if (!isNews(address, overdueMs, time)) {
                return;
            }
            if (overdueMs > Patience.MOST_MS) {
                stallLog.add(StallLog.Cause.OUT_OF_TOUCH, address);
            }
            if (member != null && knowsStreamsOf(member, rows)) {
                signs.addOverdue(member, overdueMs);
            } else if (rows.streams != null) {
                rows.streams.forEach(stream -> signs.addForUnknown(stream, overdueMs));
            } else {
                signs.addForUnknown(overdueMs);
            }
        });
    }

    /** Its view may be too old to have the stream, or may have one of that name which has been dropped since. */
    private boolean knowsStreamsOf(Member member, Untold rows) {
        Long unknownAtMs = hadUnknownRowsAtMs.get(member.id());
        return Long.valueOf(rows.reportedAtMs).equals(reportedAtMs.get(member.id()))
                && (unknownAtMs == null || rows.reportedAtMs - unknownAtMs > Patience.MOST_MS)
                && view.sendersOf(member).stream()
                        .allMatch(sender -> view.catalog().isLive(sender.streamId()));
    }
}
