package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Decision.StreamsHeldUp.Severity;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.StreamInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/** The leader's signs for one proposal that rows are held up. */
final class Signs {
    /** What the log takes for a stall of all streams. */
    static final long STALL_MS = Patience.MOST_MS + 1;

    private final ClusterView view;

    /** By stream. */
    private final Map<Integer, Severity> severities = new TreeMap<>();

    private final Map<Integer, Set<Integer>> streamsByMember = new HashMap<>();
    private long allOverdueMs;
    private boolean areAllPastBound;
    private boolean hasUnknownSenders;

    Signs(ClusterView view) {
        this.view = view;
    }

    /** For the ticks, which every producer needs. */
    void addForAll(long overdueMs) {
        allOverdueMs = Math.max(allOverdueMs, overdueMs);
    }

    /** For rows whose stream and producer the leader cannot know. */
    void addForUnknown(long overdueMs) {
        addForAll(overdueMs);
        hasUnknownSenders |= overdueMs > Patience.LEAST_MS;
    }

    /** For rows whose producers the leader cannot know. */
    void addForUnknown(StreamInfo stream, long overdueMs) {
        if (overdueMs > Patience.of(stream)) {
            severities.merge(stream.id(), severityOf(overdueMs), BinaryOperator.maxBy(Comparator.naturalOrder()));
            hasUnknownSenders = true;
        }
    }

    private static Severity severityOf(long overdueMs) {
        return overdueMs > Patience.MOST_MS ? Severity.STALLED : Severity.OVERDUE;
    }

    void addOverdue(Member member, long overdueMs) {
        if (view.waitsOnlyForServingNodes()) {
            view.streamsServedBy(member).forEach(stream -> addOverdue(member, stream, overdueMs));
        } else {
            addForAll(overdueMs);
        }
    }

    /** Each stream judges by its own patience. */
    void addOverdue(Member member, StreamInfo stream, long overdueMs) {
        if (overdueMs > Patience.of(stream)) {
            add(member, stream, severityOf(overdueMs));
        }
    }

    void add(Member member, Severity severity) {
        add(member, view.streamsServedBy(member), severity);
    }

    void add(Member member, Collection<StreamInfo> streams, Severity severity) {
        if (view.waitsOnlyForServingNodes()) {
            streams.forEach(stream -> add(member, stream, severity));
        } else {
            addForAll(Patience.UNUSED_STREAMS_MS + 1);
            areAllPastBound |= severity == Severity.PAST_BOUND;
        }
    }

    private void add(Member member, StreamInfo stream, Severity severity) {
        severities.merge(stream.id(), severity, BinaryOperator.maxBy(Comparator.naturalOrder()));
        streamsByMember.computeIfAbsent(member.id(), id -> new TreeSet<>()).add(stream.id());
    }

    boolean areForAll() {
        return allOverdueMs > Patience.LEAST_MS;
    }

    boolean hasUnknownSenders() {
        return hasUnknownSenders;
    }

    /** By member id, the streams that it may be holding up. */
    Map<Integer, ? extends Collection<Integer>> streamsByMember() {
        return streamsByMember;
    }

    void decide(Consumer<Decision> decide) {
        if (areForAll()) {
            decide.accept(new Decision.AllHeldUp(allOverdueMs, areAllPastBound));
        }
        severities.values().stream().distinct().sorted().forEach(severity -> {
            int[] streamIds = severities.keySet().stream()
                    .filter(id -> severities.get(id) == severity)
                    .mapToInt(id -> id)
                    .toArray();
            decide.accept(new Decision.StreamsHeldUp(streamIds, severity));
        });
    }
}
