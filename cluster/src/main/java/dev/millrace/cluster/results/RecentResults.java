package dev.millrace.cluster.results;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/** The newest results, in memory: all of those with {@code from < window_end <= to}. */
final class RecentResults {
    /** A read runs on the loop, so it stops after looking at about this many windows. */
    private static final int WINDOWS_PER_READ = 32_768;

    private record Entry(long to, ResultBlock block) {}

    /** Only blocks with windows, oldest first. */
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    private long from;
    private long to;
    private long bytes;

    long from() {
        return from;
    }

    long to() {
        return to;
    }

    void restartAt(long time) {
        entries.clear();
        bytes = 0;
        from = time;
        to = time;
    }

    /** The block has all results after {@link #to} and through the new time. */
    void extend(long newTo, ResultBlock block) {
        to = newTo;
        if (block.windowCount() > 0) {
            entries.add(new Entry(newTo, block));
            bytes += BlockBuilder.bytesOf(block);
        }
    }

    /** Forgets what ends by {@code stale}, and more if it takes over the limit, but nothing after {@code saved}. */
    void evict(long saved, long stale, long limitBytes) {
        while (!entries.isEmpty() && entries.element().to() <= saved) {
            if (entries.element().to() > stale && bytes <= limitBytes) {
                return;
            }
            Entry oldest = entries.remove();
            bytes -= BlockBuilder.bytesOf(oldest.block());
            from = oldest.to();
        }
    }

    /** Oldest first. The first may begin earlier than asked. */
    List<ResultBlock> blocksAfter(long after) {
        return entriesAfter(after).stream().map(Entry::block).toList();
    }

    /** The read must start inside the span. */
    ReadReply.Page read(ReadResults request) {
        BlockBuilder page = new BlockBuilder();
        long through = to;
        int visited = 0;
        for (Entry entry : entriesAfter(request.start())) {
            ResultBlock block = entry.block();
            for (int window = 0; window < block.windowCount(); window++) {
                int query = request.indexOf(block.queryIds()[window]);
                if (query >= 0 && block.windowEnds()[window] > request.afters()[query]) {
                    page.add(block, window);
                }
            }
            visited += block.windowCount();
            if (page.bytes() >= request.maxBytes() || visited >= WINDOWS_PER_READ) {
                through = entry.to();
                break;
            }
        }
        long[] throughs = request.afters().clone();
        for (int query = 0; query < throughs.length; query++) {
            throughs[query] = Math.max(throughs[query], through);
        }
        return new ReadReply.Page(page.build(), throughs, new long[throughs.length], List.of());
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
