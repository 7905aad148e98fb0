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
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** What a worker's queue alone may touch: a copy of the mega graph, and the partials that live batches are being added to. */
final class Workbench {
    /** A partial is sent once it holds this much work, so that a death leaves little to fold again. */
    private static final long MOST_UNSENT_WORK = 50_000_000;

    /** Or once it holds about ten times the work of finishing, sending and merging it, if that is more. */
    private static final long UNSENT_WORK_FOR_A_BYTE = 100;

    /** In a millisecond a core that has other work too finishes about so much of a partial, and merges as much for three replicas. */
    private static final long BYTES_PER_CORE_MS = 10_000;

    /** More cores than that takes gain nothing, since one thread finishes the partial. */
    private static final long MOST_BYTES_PER_MS = 25_000;

    /** After going ahead in vain, so many epochs pass before it is tried again. */
    private static final int EPOCHS_AFTER_A_VAIN_TRY = 16;

    /** The last epoch of a lane whose bulk went ahead. */
    private static final class Ahead {
        final long epochEnd;
        long bulkBytes;
        long restBytes;

        Ahead(long epochEnd) {
            this.epochEnd = epochEnd;
        }

        void onFinished(long bytes) {
            restBytes += bulkBytes == 0 ? 0 : bytes;
            bulkBytes = bulkBytes == 0 ? bytes : bulkBytes;
        }

        /** At a high rate the last few ticks meet nearly every group again, so all would be merged twice and be no sooner. */
        boolean rulesOut(OpenPartial partial) {
            long epochs = 4 * restBytes > 3 * bulkBytes ? EPOCHS_AFTER_A_VAIN_TRY : 0;
            return partial.epochEnd - epochEnd <= epochs * partial.lane.epochMs();
        }
    }

    final MegaGraph graph;
    final ObjLongConsumer<Work> counter;
    final List<OpenPartial> live = new ArrayList<>();

    /** How many batches have been given up, and the last one's stream. */
    int overflows;

    int overflowedStreamId;

    /** By lane, the largest of the last few partials. */
    private final Map<Lane, Long> usualBytes = new EnumMap<>(Lane.class);

    private final Map<Lane, Ahead> ahead = new EnumMap<>(Lane.class);

    private final long bytesPerMs;

    Workbench(int partitions, int cores, ObjLongConsumer<Work> counter) {
        bytesPerMs = Math.min(MOST_BYTES_PER_MS, BYTES_PER_CORE_MS * cores);
        this.counter = counter;
        graph = Engine.newGraph(partitions);
    }

    void learn(Consumer<MegaGraph> change) {
        long bytesBefore = graph.learntBytes();
        change.accept(graph);
        counter.accept(Work.PLAN_BYTE, graph.learntBytes() - bytesBefore);
    }

    /**
     * It is not, if it would grow by less than half before it goes anyway.
     *
     * @param spareShare the fuller the cores are, the more work a partial must hold
     */
    boolean isWorthSending(OpenPartial partial, long leftMs, double spareShare) {
        long openForMs = partial.name.dueAt() - leftMs - partial.firstAcceptedAt;
        long leastWork = Math.max(MOST_UNSENT_WORK, UNSENT_WORK_FOR_A_BYTE * usualBytes.getOrDefault(partial.lane, 0L));
        return spareShare * partial.work >= leastWork && 2 * (leftMs - takesMs(partial)) >= openForMs;
    }

    /**
     * True once in an epoch, when its end is as far off as the partial will take to reach the windows. Results then wait only for what
     * the last few ticks add.
     */
    boolean takeTurnToGoAhead(OpenPartial partial, long leftMs) {
        Ahead last = ahead.get(partial.lane);
        boolean goes = leftMs <= takesMs(partial) && (last == null || !last.rulesOut(partial));
        if (goes) {
            ahead.put(partial.lane, new Ahead(partial.epochEnd));
        }
        return goes;
    }

    private long takesMs(OpenPartial partial) {
        long bytes = usualBytes.getOrDefault(partial.lane, 4 * partial.fold.bytes());
        return Math.min(bytes / bytesPerMs, partial.lane.epochMs() / 4);
    }

    void onFinished(LanePartial partial) {
        usualBytes.merge(partial.lane(), partial.byteCount(), (usual, now) -> Math.max(now, usual - usual / 8));
        Ahead last = ahead.get(partial.lane());
        if (last != null && last.epochEnd == partial.epochEnd() && !partial.spare()) {
            last.onFinished(partial.byteCount());
        }
    }

    static long bytesIn(List<OpenPartial> partials) {
        long bytes = 0;
        for (OpenPartial partial : partials) {
            bytes += partial.fold.bytes();
        }
        return bytes;
    }
}
