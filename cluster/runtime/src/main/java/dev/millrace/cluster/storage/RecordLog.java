package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A folder of numbered segment files, each a run of checksummed records. Only the last, <em>active</em> segment grows,
 * and the owner decides when to {@link #roll} to the next. Opening reads that segment alone, and drops whatever a power
 * cut tore from its end.
 *
 * <p>One thread at a time may change the log. Any thread may read it meanwhile.
 */
public final class RecordLog implements AutoCloseable {
    private static final String SUFFIX = ".log";
    private static final String DRAFT_SUFFIX = ".draft";
    private static final int SCAN_READ_AHEAD_BYTES = 128 << 10;

    public interface Visitor {
        /** Returns whether to go on. The content may be a view of a larger array. */
        boolean visit(long position, Bytes content);
    }

    /** A segment that is written beside the active one, and is no part of the log until it is kept. Opening the log deletes any other. */
    public final class Draft {
        private final int segment;
        private final String path;
        private final Disk.File file;
        private int bytes;

        private Draft(int segment) {
            this.segment = segment;
            path = pathOf(segment) + DRAFT_SUFFIX;
            file = disk.open(path);
        }

        public int segment() {
            return segment;
        }

        /** Gives the position that the record will have. */
        public long append(Bytes first, Bytes second) {
            long position = position(segment, bytes);
            Bytes[] parts = {first, second};
            RecordHeader header = new RecordHeader(Pieces.length(parts), 0, version, Pieces.checksum(parts));
            bytes = Math.addExact(bytes, RecordHeader.BYTES + header.length());
            file.append(header.encode(position), first, second);
            return position;
        }

        public void sync() {
            file.sync();
        }

        public void keep() {
            sync();
            file.close();
            disk.rename(path, pathOf(segment));
            synchronized (segments) {
                segments.add(segment);
            }
        }

        public void discard() {
            file.close();
            disk.delete(path);
        }
    }

    private final Disk disk;
    private final String folder;
    private final int version;
    /** Guarded by itself, so that no reader opens a file that is being deleted. */
    private final TreeSet<Integer> segments = new TreeSet<>();

    private final List<Bytes> unwritten = new ArrayList<>();
    private Disk.File activeFile;
    private int activeSegment;
    private int activeBytes;
    private int syncedBytes;

    /**
     * Opens the log, which starts at segment 1 if it is new. What it then holds is durable.
     *
     * @param version of the records' format; meeting a later one throws {@link NewerFormatException}
     */
    public RecordLog(Disk disk, String folder, int version) {
        this(disk, folder, version, false);
    }

    /** With {@code keepsAllIntact}, a torn record does not take the intact ones after it along. */
    RecordLog(Disk disk, String folder, int version, boolean keepsAllIntact) {
        this.disk = disk;
        this.folder = folder;
        this.version = version;
        for (String name : disk.list(folder)) {
            if (name.endsWith(SUFFIX)) {
                segments.add(Integer.parseInt(name, 0, name.length() - SUFFIX.length(), 10));
            } else if (name.endsWith(DRAFT_SUFFIX)) {
                disk.delete(folder + "/" + name);
            }
        }
        activeSegment = segments.isEmpty() ? 1 : segments.last();
        segments.add(activeSegment);
        activeFile = disk.open(pathOf(activeSegment));
        if (activeFile.size() > 0) {
            recover(keepsAllIntact);
        }
    }

    /** Positions rise as records are appended. A segment's first record is at offset 0. */
    public static long position(int segment, int offset) {
        return (long) segment << Integer.SIZE | offset;
    }

    public static int segmentOf(long position) {
        return (int) (position >>> Integer.SIZE);
    }

    public static int offsetOf(long position) {
        return (int) position;
    }

    /** Appends the parts as one record, and gives its position. A segment must stay under 2 GiB. */
    public long append(Bytes... parts) {
        long position = appendAtSync(parts);
        activeFile.append(takeUnwritten());
        return position;
    }

    /** As {@link #append}, but it cannot be read until the next sync, which writes all such records in one go. */
    public long appendAtSync(Bytes... parts) {
        long position = position(activeSegment, activeBytes);
        RecordHeader header = new RecordHeader(Pieces.length(parts), syncedBytes, version, Pieces.checksum(parts));
        activeBytes = Math.addExact(activeBytes, RecordHeader.BYTES + header.length());
        unwritten.add(header.encode(position));
        Collections.addAll(unwritten, parts);
        return position;
    }

    /** Makes every record durable. It costs nothing if they already are. */
    public void sync() {
        if (!unwritten.isEmpty()) {
            activeFile.appendUncached(takeUnwritten());
        }
        if (syncedBytes < activeBytes) {
            activeFile.sync();
            syncedBytes = activeBytes;
        }
    }

    private Bytes[] takeUnwritten() {
        Bytes[] parts = unwritten.toArray(Bytes[]::new);
        unwritten.clear();
        return parts;
    }

    /** Syncs the active segment, and starts the next. */
    public void roll() {
        sync();
        activeFile.close();
        activeSegment++;
        activeFile = disk.open(pathOf(activeSegment));
        activeBytes = 0;
        syncedBytes = 0;
        synchronized (segments) {
            segments.add(activeSegment);
        }
    }

    /** It takes the number of the active segment, which must hold nothing of use. */
    public Draft beginDraft() {
        int segment = activeSegment;
        roll();
        delete(segment);
        return new Draft(segment);
    }

    public int activeSegment() {
        return activeSegment;
    }

    public int activeBytes() {
        return activeBytes;
    }

    /** In order, so the active one is last. */
    public List<Integer> segments() {
        synchronized (segments) {
            return List.copyOf(segments);
        }
    }

    /** The record at a position, or null if it is corrupt or its segment was deleted. */
    public @Nullable Bytes read(long position) {
        try (SegmentReader reader = openReader(segmentOf(position), 0)) {
            SegmentReader.Entry entry = reader == null ? null : reader.at(offsetOf(position));
            return entry == null ? null : entry.content();
        }
    }

    /** As {@link #scanFrom}, for a whole segment. */
    public boolean scan(int segment, Visitor visitor) {
        return scanFrom(position(segment, 0), visitor);
    }

    /**
     * Visits the intact records from a position to the end of its segment, in order, stepping over any damage.
     *
     * @return false if it met damage, or the segment was deleted
     */
    public boolean scanFrom(long position, Visitor visitor) {
        int segment = segmentOf(position);
        try (SegmentReader reader = openReader(segment, SCAN_READ_AHEAD_BYTES)) {
            if (reader == null) {
                return false;
            }
            boolean intact = true;
            int next = offsetOf(position);
            for (SegmentReader.Entry entry = reader.from(next); entry != null; entry = reader.from(next)) {
                intact &= entry.offset() == next;
                if (!visitor.visit(position(segment, entry.offset()), entry.content())) {
                    return intact;
                }
                next = entry.end();
            }
            return intact && next == reader.size();
        }
    }

    /** Deletes any segment but the active one. Any thread may, if it knows that the segment has been rolled. */
    public void delete(int segment) {
        Invariants.check(segment != activeSegment, "the active segment stays");
        synchronized (segments) {
            segments.remove(segment);
        }
        disk.delete(pathOf(segment));
    }

    /** Does not sync. */
    @Override
    public void close() {
        activeFile.close();
    }

    /**
     * Cuts the active segment at the first fault that no later record shows to have been synced. Earlier ones stay, for scans
     * to report. What is kept and not shown to be synced may be only in the page cache, so it is written again.
     */
    private void recover(boolean keepsAllIntact) {
        int shownSynced = 0;
        ArrayDeque<Integer> faults = new ArrayDeque<>();
        int next = 0;
        try (SegmentReader reader = Objects.requireNonNull(openReader(activeSegment, SCAN_READ_AHEAD_BYTES))) {
            for (SegmentReader.Entry entry = reader.from(0); entry != null; entry = reader.from(next)) {
                if (entry.offset() != next) {
                    faults.add(next);
                }
                while (!faults.isEmpty() && faults.element() < entry.header().syncedBytes()) {
                    faults.remove();
                }
                shownSynced = Math.max(shownSynced, entry.header().syncedBytes());
                next = entry.end();
            }
        }
        activeBytes = keepsAllIntact || faults.isEmpty() ? next : faults.element();
        activeFile.truncate(activeBytes);
        activeFile.syncAfresh(shownSynced);
        syncedBytes = activeBytes;
    }

    private @Nullable SegmentReader openReader(int segment, int readAheadBytes) {
        synchronized (segments) {
            return segments.contains(segment)
                    ? new SegmentReader(disk, pathOf(segment), segment, version, readAheadBytes)
                    : null;
        }
    }

    private String pathOf(int segment) {
        return String.format(Locale.ROOT, "%s/%010d%s", folder, segment, SUFFIX);
    }
}
