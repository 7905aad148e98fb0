package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The results of one span that are too many for memory, on their way into an archive. They are written as they come, in {@linkplain Chunk
 * parts}, to one file for each class of retention. Nobody can read them until a {@link ResultStore} has taken them all.
 *
 * <p>Calls block, and one thread makes them at a time.
 */
public final class Spill {
    private static final String FOLDER = "spills";

    /** A reader is given a whole part at once. */
    private static final long LARGEST_PART_BYTES = 1 << 20;

    /** What one class of retention has so far. */
    record Draft(long fileId, List<Chunk> parts) {}

    private final Disk disk;
    private final DiskAccount account;
    private final LongSupplier fileIds;
    private final Long2LongMap retentionsMs;
    private final long from;
    private final long partBytes;
    private final Map<Long, Draft> drafts = new TreeMap<>();
    private final Long2LongOpenHashMap bytesByQuery = new Long2LongOpenHashMap();
    private long lastPlace;

    /** Written on the loop. */
    private volatile boolean taken;

    Spill(Environment environment, LongSupplier fileIds, Long2LongMap retentionsMs, long from) {
        disk = environment.disk();
        account = environment.diskAccount();
        partBytes = Math.min(LARGEST_PART_BYTES, environment.memory().pieceBytes());
        this.fileIds = fileIds;
        this.retentionsMs = retentionsMs;
        this.from = from;
    }

    /** Deletes what an earlier start has left. */
    static void deleteAll(Disk disk) {
        disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
    }

    /** Each query's windows must follow those that it has. False, having written nothing, if the disk has no room. */
    public boolean add(ResultBlock block) {
        return add(block, Long.MAX_VALUE);
    }

    /** It leaves out the windows that are placed after this. */
    boolean add(ResultBlock block, long through) {
        account.measureFree();
        if (!account.hasRoom(DiskUse.HOGS_RESULTS, BlockBuilder.bytesOf(block))) {
            return false;
        }
        Map<Long, List<StoredWindow>> byClass = new TreeMap<>();
        for (int index = 0; index < block.windowCount(); index++) {
            StoredWindow window = StoredWindow.of(block, index);
            if (from < window.place() && window.place() <= through) {
                byClass.computeIfAbsent(
                                Long.highestOneBit(retentionsMs.get(window.queryId())), classMs -> new ArrayList<>())
                        .add(window);
                bytesByQuery.addTo(window.queryId(), window.length());
                lastPlace = Math.max(lastPlace, window.place());
            }
        }
        byClass.forEach((classMs, windows) -> write(
                drafts.computeIfAbsent(classMs, absent -> new Draft(fileIds.getAsLong(), new ArrayList<>())), windows));
        return true;
    }

    public boolean isEmpty() {
        return drafts.isEmpty();
    }

    /** Whether it is a store's, to keep or to delete. Safe from any thread. */
    public boolean isTaken() {
        return taken;
    }

    public void delete() {
        drafts.values().forEach(draft -> disk.delete(pathOf(draft)));
        drafts.clear();
        account.measureFree();
    }

    void onTaken() {
        taken = true;
    }

    long from() {
        return from;
    }

    long lastPlace() {
        return lastPlace;
    }

    /** By class of retention. */
    Map<Long, Draft> drafts() {
        return drafts;
    }

    Long2LongMap bytesByQuery() {
        return bytesByQuery;
    }

    long longestRetentionMs(long classMs) {
        return retentionsMs
                .values()
                .longStream()
                .filter(ms -> Long.highestOneBit(ms) == classMs)
                .max()
                .orElse(0);
    }

    /** Ends the draft's file with the index of its parts, which cover the span through this time, and moves it. */
    SegmentFile.Extent finish(Draft draft, long to, String path) {
        List<Chunk> parts = draft.parts().stream()
                .map(part -> new Chunk(from, to, part.directory(), part.lastWindows()))
                .toList();
        SegmentFile.Extent index;
        try (SegmentFile file = new SegmentFile(disk, FOLDER, draft.fileId())) {
            index = file.append(Chunk.Index.class, new Chunk.Index(parts));
            file.sync();
        }
        disk.rename(pathOf(draft), path);
        return index;
    }

    private void write(Draft draft, List<StoredWindow> windows) {
        try (SegmentFile file = new SegmentFile(disk, FOLDER, draft.fileId())) {
            for (int next = 0; next < windows.size(); ) {
                ChunkWriter writer = new ChunkWriter(file, new Spans.Span(from, from));
                for (long bytes = 0; next < windows.size() && bytes < partBytes; next++) {
                    writer.add(windows.get(next));
                    bytes += ChunkWriter.MOST_BYTES_PER_WINDOW
                            + windows.get(next).length();
                }
                draft.parts().add(writer.finish());
            }
            // One sync of it all would hold up the log's for seconds.
            file.sync();
        }
    }

    private static String pathOf(Draft draft) {
        return FOLDER + "/" + SegmentFile.nameOf(draft.fileId());
    }
}
