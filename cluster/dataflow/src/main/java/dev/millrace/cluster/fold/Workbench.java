package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/** What a worker's queue alone may touch: a copy of the mega graph, and the partials that live batches are being added to. */
final class Workbench {
    /** A partial is sent once it holds this much work, so that a death leaves little to fold again. */
    private static final long MOST_UNSENT_WORK = 50_000_000;

    /** Or once it holds about ten times the work of finishing, sending and merging it, if that is more. */
    private static final long UNSENT_WORK_FOR_A_BYTE = 100;

    /** In a millisecond about so much of a partial is finished, sent and merged, on cores that have other work too. */
    private static final long BYTES_PER_MS = 25_000;

    final MegaGraph graph;
    final ObjLongConsumer<Work> counter;
    final List<OpenPartial> live = new ArrayList<>();

    /** How many batches have been given up, and the last one's stream. */
    int overflows;

    int overflowedStreamId;

    /** By lane, the largest of the last few partials. */
    private final Map<Lane, Long> usualBytes = new EnumMap<>(Lane.class);

    /** By lane, the end of the last epoch whose bulk went ahead. */
    private final Map<Lane, Long> sentAheadOf = new EnumMap<>(Lane.class);

    Workbench(int partitions, ObjLongConsumer<Work> counter) {
        this.counter = counter;
        graph = Engine.newGraph(partitions);
    }

    /** It is not, if it would grow by less than half before it goes anyway. */
    boolean isWorthSending(OpenPartial partial, long leftMs) {
        long openForMs = partial.name.dueAt() - leftMs - partial.firstAcceptedAt;
        return partial.work >= MOST_UNSENT_WORK
                && partial.work >= UNSENT_WORK_FOR_A_BYTE * usualBytes.getOrDefault(partial.lane, 0L)
                && 2 * (leftMs - takesMs(partial)) >= openForMs;
    }

    /**
     * True once in an epoch, when its end is as far off as the partial will take to reach the windows. Results then wait only for what
     * the last few ticks add.
     */
    boolean takeTurnToGoAhead(OpenPartial partial, long leftMs) {
        return leftMs <= takesMs(partial)
                && !Objects.equals(sentAheadOf.put(partial.lane, partial.epochEnd), partial.epochEnd);
    }

    private long takesMs(OpenPartial partial) {
        long bytes = usualBytes.getOrDefault(partial.lane, 4 * partial.fold.bytes());
        return Math.min(bytes / BYTES_PER_MS, partial.lane.epochEnd(0) / 4);
    }

    void onFinished(LanePartial partial) {
        usualBytes.merge(partial.lane(), partial.byteCount(), (usual, now) -> Math.max(now, usual - usual / 8));
    }

    static long bytesIn(List<OpenPartial> partials) {
        long bytes = 0;
        for (OpenPartial partial : partials) {
            bytes += partial.fold.bytes();
        }
        return bytes;
    }
}
