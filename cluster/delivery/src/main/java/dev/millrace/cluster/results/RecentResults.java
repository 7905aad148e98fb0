package dev.millrace.cluster.results;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.Bytes;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The newest results, in memory: all of those with {@code from < window_end <= to}. */
final class RecentResults {
    /** A read runs on the loop, so it stops after looking at about this many windows. */
    private static final int WINDOWS_PER_READ = 32_768;

    /** @param longRuns by query, where the block has its windows */
    private record Entry(long from, long to, ResultBlock block, Map<Long, int[]> longRuns) {
        WindowRun runOf(long queryId) {
            int[] known = longRuns.get(queryId);
            int[] indexes = known != null
                    ? known
                    : IntStream.range(0, block.windowCount())
                            .filter(index -> block.queryIds()[index] == queryId)
                            .toArray();
            if (indexes.length >= WindowRun.WORTH_KEEPING) {
                longRuns.put(queryId, indexes);
            }
            return new WindowRun(new AbstractList<>() {
                @Override
                public StoredWindow get(int index) {
                    return StoredWindow.of(block, indexes[index]);
                }

                @Override
                public int size() {
                    return indexes.length;
                }
            });
        }
    }

    /** Only blocks with windows, oldest first. */
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    private long from;
    private long to;
    private final ResultRoom room;

    RecentResults(ResultRoom room) {
        this.room = room;
    }

    long from() {
        return from;
    }

    long to() {
        return to;
    }

    void restartAt(long time) {
        evict(Long.MAX_VALUE);
        from = time;
        to = time;
    }

    /** The block has all results after {@link #to} and through the new time. */
    void extend(long newTo, ResultBlock block) {
        if (block.windowCount() > 0) {
            entries.add(new Entry(to, newTo, block, new TreeMap<>()));
            room.hold(BlockBuilder.bytesOf(block));
        }
        to = newTo;
    }

    /** Forgets the blocks that end by this time. */
    void evict(long through) {
        while (!entries.isEmpty() && entries.element().to() <= through) {
            Entry oldest = entries.remove();
            room.hold(-BlockBuilder.bytesOf(oldest.block()));
            from = oldest.to();
        }
    }

    /** Oldest first. The first may begin earlier than asked. */
    List<ResultBlock> blocksAfter(long after) {
        return entriesAfter(after).stream().map(Entry::block).toList();
    }

    /** The read must start inside the span. */
    ReadReply.Page read(ReadResults request) {
        PageBuilder page = new PageBuilder(request);
        int visited = 0;
        for (Entry entry : entriesAfter(request.start())) {
            ResultBlock block = entry.block();
            for (int window = 0; window < block.windowCount(); window++) {
                int query = request.indexOf(block.queryIds()[window]);
                if (query >= 0 && block.windowEnds()[window] > request.afters()[query]) {
                    page.offer(query, StoredWindow.of(block, window));
                }
            }
            visited += block.windowCount();
            if (page.isFull() || visited >= WINDOWS_PER_READ) {
                return page.build(page.hasRefused() ? entry.from() : entry.to(), LastWindows.NONE);
            }
        }
        return page.build(to, LastWindows.NONE);
    }

    ReadReply read(ReadRows request) {
        Entry entry = entriesAfter(request.place() - 1).peek();
        StoredWindow window =
                entry == null ? null : entry.runOf(request.queryId()).find(request);
        // A copy, since a slow subscriber on this node would otherwise keep the whole block alive.
        return window == null
                ? new ReadReply.NotNow()
                : new ReadReply.Piece(Bytes.of(
                        window.body().slice(request.offset(), request.length()).toArray()));
    }

    private ArrayDeque<Entry> entriesAfter(long after) {
        ArrayDeque<Entry> later = new ArrayDeque<>();
        for (Iterator<Entry> newestFirst = entries.descendingIterator(); newestFirst.hasNext(); ) {
            Entry entry = newestFirst.next();
            if (entry.to() <= after) {
                break;
            }
            later.addFirst(entry);
        }
        return later;
    }
}
