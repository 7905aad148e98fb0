package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.RecordLog;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RecordLog} whose records are found by their {@link Label}s. Memory holds one summary for each sealed segment
 * and the indexes of a few, and opening reads only the summaries and the active segment.
 *
 * <pre>
 * record        = label | content
 * sealed segment = record* | its index, as a record with an empty label
 * summaries     = a {@link SealedFile}; any that it lacks are made again from their segments
 * </pre>
 *
 * <p>Calls block. One thread at a time may write, while one other reads.
 */
final class LabelledLog {
    private static final int FORMAT_VERSION = 1;
    private static final int SEGMENT_BYTES = 64 << 20;

    /** Bounds the memory that an index takes. */
    private static final int SEGMENT_SPANS = 8192;

    private static final int LOADED_INDEXES = 3;
    private static final long NO_INDEX = -1;
    private static final Codec<Label> LABELS = Codec.of(Label.class);

    record Entry(Label label, long position) {}

    record Index(List<Entry> entries) {}

    record Summary(int segment, Label label, long indexPosition) {}

    record Summaries(List<Summary> segments) {}

    private final RecordLog log;
    private final SealedFile summaryFile;
    private final Runnable onDamage;

    // The writer's own.
    private final List<Entry> unsynced = new ArrayList<>();
    private int activeSpans;

    // Changed by the writer, with this object locked.
    private List<Summary> sealed = List.of();
    private final List<Entry> active = new ArrayList<>();

    // The reader's own.
    private final Int2ObjectLinkedOpenHashMap<List<Entry>> loaded = new Int2ObjectLinkedOpenHashMap<>();
    private final LongSet spoiled = new LongOpenHashSet();
    private long scrubbedThrough;

    /** {@code onDamage} runs, on the thread that noticed, when records that were once here turn out to be gone. */
    LabelledLog(Disk disk, String folder, Runnable onDamage) {
        this.log = new RecordLog(disk, folder, FORMAT_VERSION);
        this.summaryFile = new SealedFile(disk, folder + "/summaries", FORMAT_VERSION);
        this.onDamage = onDamage;
        boolean sealedAreThere = loadSummaries();
        if (!scan(log.activeSegment(), active) || !sealedAreThere) {
            onDamage.run();
        }
        activeSpans =
                active.stream().mapToInt(entry -> entry.label().spans().size()).sum();
    }

    /** The record is neither durable nor visible until {@link #commit}. */
    void append(Label label, Bytes content) {
        activeSpans += label.spans().size();
        unsynced.add(new Entry(label, log.appendAtSync(LABELS.encode(label), content)));
    }

    void commit() {
        log.sync();
        synchronized (this) {
            active.addAll(unsynced);
        }
        unsynced.clear();
        if (log.activeBytes() >= SEGMENT_BYTES || activeSpans >= SEGMENT_SPANS) {
            seal();
        }
    }

    /** For the writer. It never falls, unless the disk loses something. */
    long endPosition() {
        return RecordLog.position(log.activeSegment(), log.activeBytes());
    }

    /** Takes in the labels of all records, and reads nothing. */
    synchronized Label summary() {
        return Label.around(Stream.concat(
                        sealed.stream().map(Summary::label), active.stream().map(Entry::label))
                .toList());
    }

    /** Lets a segment that fills slowly be deleted in good time. */
    void sealIfFirst(Predicate<Label> isOld) {
        if (!active.isEmpty() && isOld.test(active.get(0).label())) {
            seal();
        }
    }

    void deleteSegments(Predicate<Label> isExpired) {
        Map<Boolean, List<Summary>> byExpiry =
                sealed.stream().collect(Collectors.partitioningBy(summary -> isExpired.test(summary.label())));
        List<Summary> expired = byExpiry.getOrDefault(true, List.of());
        if (!expired.isEmpty()) {
            synchronized (this) {
                sealed = byExpiry.getOrDefault(false, List.of());
            }
            saveSummaries();
            expired.forEach(summary -> log.delete(summary.segment()));
        }
    }

    /**
     * Visits the records whose labels match, oldest first, until the visitor returns false.
     *
     * @param matches must also hold for any label that takes in one that matches
     */
    void search(Predicate<Label> matches, Predicate<Entry> visitor) {
        visit(summary -> matches.test(summary.label()), entry -> !matches.test(entry.label()) || visitor.test(entry));
    }

    /** Null if the record is damaged, and then no later search finds it. */
    @Nullable
    Bytes read(Entry entry) {
        Bytes content = contentAt(entry.position());
        if (content == null) {
            noteDamage(entry.position());
        }
        return content;
    }

    /** Reads the next records to check them. Returns whether it reached the end, and so will start again. */
    boolean scrub(int bytes) {
        long[] bytesLeft = {bytes};
        visit(summary -> summary.segment() >= RecordLog.segmentOf(scrubbedThrough), entry -> {
            if (entry.position() > scrubbedThrough) {
                Bytes content = read(entry);
                // A small read still costs the disk a page.
                bytesLeft[0] -= 4096 + (content == null ? 0 : content.length());
                scrubbedThrough = entry.position();
            }
            return bytesLeft[0] > 0;
        });
        if (bytesLeft[0] > 0) {
            scrubbedThrough = 0;
        }
        return bytesLeft[0] > 0;
    }

    private void visit(Predicate<Summary> isRelevant, Predicate<Entry> visitor) {
        List<Summary> sealedNow;
        List<Entry> activeNow;
        synchronized (this) {
            sealedNow = sealed;
            activeNow = new ArrayList<>(active);
        }
        for (Summary summary : sealedNow) {
            if (isRelevant.test(summary) && !visitEach(indexOf(summary), visitor)) {
                return;
            }
        }
        visitEach(activeNow, visitor);
    }

    private boolean visitEach(List<Entry> entries, Predicate<Entry> visitor) {
        for (Entry entry : entries) {
            if (!spoiled.contains(entry.position()) && !visitor.test(entry)) {
                return false;
            }
        }
        return true;
    }

    private List<Entry> indexOf(Summary summary) {
        List<Entry> entries = loaded.getAndMoveToLast(summary.segment());
        if (entries == null) {
            entries = readIndex(summary);
            loaded.put(summary.segment(), entries);
            if (loaded.size() > LOADED_INDEXES) {
                loaded.removeFirst();
            }
        }
        return entries;
    }

    private List<Entry> readIndex(Summary summary) {
        Bytes index = summary.indexPosition() == NO_INDEX ? null : contentAt(summary.indexPosition());
        if (index != null) {
            return Codec.of(Index.class).decode(index).entries();
        }
        List<Entry> entries = new ArrayList<>();
        if (!scan(summary.segment(), entries)) {
            noteDamage(RecordLog.position(summary.segment(), Integer.MAX_VALUE));
        }
        return entries;
    }

    private @Nullable Bytes contentAt(long position) {
        Bytes record = log.read(position);
        if (record == null) {
            return null;
        }
        ByteReader in = new ByteReader(record);
        LABELS.read(in);
        return in.getRaw(in.remaining());
    }

    /** A segment that expired while it was being read is not damage. */
    private void noteDamage(long position) {
        if (log.segments().contains(RecordLog.segmentOf(position)) && spoiled.add(position)) {
            onDamage.run();
        }
    }

    private boolean scan(int segment, List<Entry> into) {
        return log.scan(segment, (position, record) -> {
            Label label = LABELS.read(new ByteReader(record));
            if (!label.equals(Label.NOTHING)) {
                into.add(new Entry(label, position));
            }
            return true;
        });
    }

    private void seal() {
        Bytes index = Codec.of(Index.class).encode(new Index(active));
        Summary summary = summarize(log.activeSegment(), active, log.append(LABELS.encode(Label.NOTHING), index));
        log.roll();
        activeSpans = 0;
        synchronized (this) {
            sealed = Stream.concat(sealed.stream(), Stream.of(summary)).toList();
            active.clear();
        }
        saveSummaries();
    }

    private static Summary summarize(int segment, List<Entry> entries, long indexPosition) {
        return new Summary(
                segment, Label.around(entries.stream().map(Entry::label).toList()), indexPosition);
    }

    private void saveSummaries() {
        summaryFile.write(Codec.of(Summaries.class).encode(new Summaries(sealed)));
    }

    /** Returns false if it finds a sealed segment missing or damaged. */
    private boolean loadSummaries() {
        Map<Integer, Summary> saved = new HashMap<>();
        Bytes bytes = summaryFile.readIfIntact();
        if (bytes != null) {
            Codec.of(Summaries.class).decode(bytes).segments().forEach(each -> saved.put(each.segment(), each));
        }
        boolean intact = true;
        List<Integer> segments = log.segments();
        List<Summary> summaries = new ArrayList<>();
        for (int segment : segments.subList(0, segments.size() - 1)) {
            Summary summary = saved.remove(segment);
            if (summary == null) {
                List<Entry> entries = new ArrayList<>();
                intact &= scan(segment, entries);
                summary = summarize(segment, entries, NO_INDEX);
            }
            summaries.add(summary);
        }
        sealed = summaries;
        return intact && saved.isEmpty();
    }
}
