package dev.millrace.cluster.sequencer.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds each tick until the voters' histories have it, and works out which old ticks nobody needs any more. */
public final class TickKeeper {
    private static final int TICKS_BETWEEN_MARKS = 256;

    record Mark(long index, long time) {}

    public record Saved(List<Tick> unarchived, List<Mark> marks) {}

    private final TreeMap<Long, Tick> unarchived = new TreeMap<>();
    private final Deque<Mark> marks = new ArrayDeque<>();

    public void add(Tick tick) {
        unarchived.put(tick.index(), tick);
        if (tick.index() % TICKS_BETWEEN_MARKS == 0) {
            marks.add(new Mark(tick.index(), tick.time()));
        }
    }

    @Nullable
    public Tick unarchived(long index) {
        return unarchived.get(index);
    }

    public void archivedThrough(long index) {
        unarchived.headMap(index, true).clear();
    }

    /** Ticks are needed to redo the windows after {@code savedTime}, to find the records within retention, and for the audit record. */
    public Change.Cut cutAt(long savedTime, long auditFrom, ClusterView view) {
        long neededFrom =
                Math.min(Math.min(savedTime, auditFrom), view.backfills().needTicksFrom());
        for (StreamInfo stream : view.catalog().streams()) {
            neededFrom = Math.min(neededFrom, Math.max(stream.createdAt(), view.expiredThrough(stream.retentionMs())));
        }
        long firstKeptTick = view.cut().firstKeptTick();
        while (!marks.isEmpty() && marks.element().time() <= neededFrom) {
            firstKeptTick = marks.remove().index();
        }
        return new Change.Cut(savedTime, firstKeptTick);
    }

    /** The index of a kept tick at or shortly before this time, or else of the first that is kept. */
    public long tickBy(long time, ClusterView view) {
        return marks.stream()
                .takeWhile(mark -> mark.time() <= time)
                .mapToLong(Mark::index)
                .reduce(view.cut().firstKeptTick(), Math::max);
    }

    public Saved snapshot() {
        return new Saved(List.copyOf(unarchived.values()), List.copyOf(marks));
    }

    public void restore(Saved saved) {
        unarchived.clear();
        saved.unarchived().forEach(tick -> unarchived.put(tick.index(), tick));
        marks.clear();
        marks.addAll(saved.marks());
    }
}
