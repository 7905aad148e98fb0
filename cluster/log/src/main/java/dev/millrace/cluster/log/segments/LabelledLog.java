package dev.millrace.cluster.log.segments;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.RecordLog;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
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
 * <p>Calls block. One thread at a time may write, while one other reads. Saving the summaries and deleting files take several syncs each, so
 * they are left to an <em>upkeep</em> executor, for which no commit waits.
 */
public final class LabelledLog {
    private static final int FORMAT_VERSION = 1;
    private static final int SEGMENT_BYTES = 64 << 20;

    /** Bounds the memory that an index takes. */
    private static final int SEGMENT_SPANS = 8192;

    private static final int LOADED_INDEXES = 3;
    private static final long NO_INDEX = -1;
    private static final Codec<Label> LABELS = Codec.of(Label.class);

    public record Entry(Label label, long position) {}

    record Index(List<Entry> entries) {}

    public record Summary(int segment, Label label, long indexPosition) {}

    record Summaries(List<Summary> segments) {}

    /** What a segment's records take: those whose labels match some test, and the rest. */
    public record Share(long matchingBytes, long otherBytes) {}

    /**
     * Replaces a sealed segment with a new one that lacks some of its records, a piece at a time. The rest stay apart from newer ones, so they
     * expire when they would have. It belongs to the writer, which may append between two pieces.
     */
    public final class Rewrite {
        private final Summary source;
        private final RecordLog.Draft draft;
        private final List<Entry> copied = new ArrayList<>();
        private long nextPosition;
        private long copiedBytes;
        private boolean hasMetDamage;

        private Rewrite(Summary source, RecordLog.Draft draft) {
            this.source = source;
            this.draft = draft;
            nextPosition = RecordLog.position(source.segment(), 0);
        }

        public long copiedBytes() {
            return copiedBytes;
        }

        /** Reads on for about so many bytes, and syncs what it copies. Returns whether the rewrite is over. */
        public boolean step(long bytes, Predicate<Label> isUnwanted) {
            if (!sealed.contains(source)) {
                abandon();
                return true;
            }
            long from = nextPosition;
            boolean intact = scanFrom(from, (entry, content) -> {
                if (entry.position() - from >= bytes) {
                    nextPosition = entry.position();
                    return false;
                }
                if (!isUnwanted.test(entry.label())) {
                    copied.add(new Entry(entry.label(), draft.append(LABELS.encode(entry.label()), content)));
                    copiedBytes += content.length();
                }
                return true;
            });
            hasMetDamage |= !intact;
            if (nextPosition == from) {
                finish();
            } else {
                draft.sync();
            }
            return nextPosition == from;
        }

        public void abandon() {
            draft.discard();
        }

        private void finish() {
            Bytes index = Codec.of(Index.class).encode(new Index(copied));
            Summary summary = summarize(draft.segment(), copied, draft.append(LABELS.encode(Label.NOTHING), index));
            draft.keep();
            synchronized (LabelledLog.this) {
                sealed = Stream.concat(sealed.stream(), Stream.of(summary))
                        .sorted(Comparator.comparingInt(Summary::segment))
                        .toList();
                rewrites++;
            }
            delete(List.of(source));
            if (hasMetDamage) {
                // Only now would an audit miss the records.
                onDamage.run();
            }
        }
    }

    private final RecordLog log;
    private final SealedFile summaryFile;
    private final Executor upkeep;
    private final Runnable onDamage;

    // The writer's own.
    private final List<Entry> unsynced = new ArrayList<>();
    private int activeSpans;
    /** Set while the active segment ends with its index. */
    private long indexPosition = NO_INDEX;

    // The upkeep's own.
    private @Nullable List<Summary> saved;

    // Changed by the writer, with this object locked.
    private List<Summary> sealed = List.of();
    private final List<Entry> active = new ArrayList<>();
    /** Rises once records have a new place, and before they leave the old one. */
    private volatile int rewrites;

    // The reader's own.
    private final Int2ObjectLinkedOpenHashMap<List<Entry>> loaded = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<List<Label>> halves = new Int2ObjectOpenHashMap<>();
    private final LongSet spoiled = new LongOpenHashSet();
    private long scrubbedThrough;

    /**
     * @param upkeep runs its tasks one at a time, in order
     * @param onDamage runs, on the thread that noticed, when records that were once here turn out to be gone
     */
    public LabelledLog(Disk disk, String folder, Executor upkeep, Runnable onDamage) {
        this.upkeep = upkeep;
        this.log = new RecordLog(disk, folder, FORMAT_VERSION);
        this.summaryFile = new SealedFile(disk, folder + "/summaries", FORMAT_VERSION);
        this.onDamage = onDamage;
        boolean sealedAreThere = loadSummaries();
        if (!scan(log.activeSegment(), active) || !sealedAreThere) {
            onDamage.run();
        }
        activeSpans = active.stream().mapToInt(entry -> spansOf(entry.label())).sum();
    }

    /** The record is neither durable nor visible until {@link #commit}. */
    public void append(Label label, Bytes content) {
        activeSpans += spansOf(label);
        indexPosition = NO_INDEX;
        unsynced.add(new Entry(label, log.appendAtSync(LABELS.encode(label), content)));
    }

    public void commit() {
        if (isActiveFull()) {
            appendIndex();
        }
        log.sync();
        synchronized (this) {
            active.addAll(unsynced);
        }
        unsynced.clear();
    }

    public boolean isActiveFull() {
        return log.activeBytes() >= SEGMENT_BYTES || activeSpans >= SEGMENT_SPANS;
    }

    /** Call it after a commit, and before the next append. It takes a sync, which those who waited for the commit need not wait for. */
    public void sealIfFull() {
        if (isActiveFull()) {
            seal();
        }
    }

    /** For the writer. It never falls, unless the disk loses something. */
    public long endPosition() {
        return RecordLog.position(log.activeSegment(), log.activeBytes());
    }

    /** Takes in the labels of all records, and reads nothing. */
    public synchronized Label summary() {
        return Label.around(Stream.concat(
                        sealed.stream().map(Summary::label), active.stream().map(Entry::label))
                .toList());
    }

    /** Lets a segment that fills slowly be deleted in good time. */
    public void sealIfFirst(Predicate<Label> isOld) {
        if (!active.isEmpty() && isOld.test(active.get(0).label())) {
            seal();
        }
    }

    public void deleteSegments(Predicate<Label> isExpired) {
        delete(sealed.stream()
                .filter(summary -> isExpired.test(summary.label()))
                .toList());
    }

    public void delete(List<Summary> segments) {
        if (!segments.isEmpty()) {
            Set<Integer> gone = segments.stream().map(Summary::segment).collect(Collectors.toSet());
            synchronized (this) {
                sealed = sealed.stream()
                        .filter(summary -> !gone.contains(summary.segment()))
                        .toList();
            }
            upkeep.execute(() -> {
                saveSummaries();
                segments.forEach(summary -> log.delete(summary.segment()));
            });
        }
    }

    /** For the writer, as are the next three. */
    public List<Summary> sealedSegments() {
        return sealed;
    }

    public Share shareOfActive(Predicate<Label> matches) {
        return shareOf(active, endPosition(), matches);
    }

    public Share shareOf(Summary summary, Predicate<Label> matches) {
        List<Entry> indexed = storedIndex(summary);
        if (indexed != null) {
            return shareOf(indexed, summary.indexPosition(), matches);
        }
        long[] bytes = new long[2];
        boolean intact = scanFrom(RecordLog.position(summary.segment(), 0), (entry, content) -> {
            bytes[matches.test(entry.label()) ? 0 : 1] += content.length();
            return true;
        });
        if (!intact) {
            onDamage.run();
        }
        return new Share(bytes[0], bytes[1]);
    }

    public Rewrite beginRewrite(Summary source) {
        sealIfFirst(label -> true);
        return new Rewrite(source, log.beginDraft());
    }

    /**
     * Visits the records whose labels match, in the order of writing, until the visitor returns false. If some are {@linkplain
     * Rewrite written again} meanwhile, it begins again.
     *
     * @param matches must also hold for any label that takes in one that matches
     */
    public void search(Predicate<Label> matches, Predicate<Entry> visitor) {
        int known;
        boolean wentThrough;
        do {
            known = rewrites;
            wentThrough = visit(
                    summary -> matches.test(summary.label()) && mayHold(summary, matches),
                    entry -> !matches.test(entry.label()) || visitor.test(entry));
        } while (wentThrough && known != rewrites);
    }

    /** Null if the record is damaged, and then no later search finds it. */
    @Nullable
    public Bytes read(Entry entry) {
        Bytes content = contentAt(entry.position());
        if (content == null) {
            noteDamage(entry.position());
        }
        return content;
    }

    /** Reads the next records to check them. Returns whether it reached the end, and so will start again. */
    public boolean scrub(int bytes) {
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

    private boolean visit(Predicate<Summary> isRelevant, Predicate<Entry> visitor) {
        List<Summary> sealedNow;
        List<Entry> activeNow;
        synchronized (this) {
            sealedNow = sealed;
            activeNow = new ArrayList<>(active);
        }
        for (Summary summary : sealedNow) {
            if (isRelevant.test(summary) && !visitEach(indexOf(summary), visitor)) {
                return false;
            }
        }
        return visitEach(activeNow, visitor);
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
            noteHalves(summary, entries);
            if (loaded.size() > LOADED_INDEXES) {
                loaded.removeFirst();
            }
        }
        return entries;
    }

    private boolean mayHold(Summary summary, Predicate<Label> matches) {
        List<Label> known = halves.get(summary.segment());
        return known == null || known.stream().anyMatch(matches);
    }

    /** Repair mixes old records with new, and a segment's label then takes in all that lies between. */
    private void noteHalves(Summary summary, List<Entry> entries) {
        if (!halves.containsKey(summary.segment())) {
            halves.put(
                    summary.segment(),
                    Label.aroundOldAndNew(entries.stream().map(Entry::label).toList()));
        }
        synchronized (this) {
            if (halves.size() > 2 * sealed.size()) {
                halves.keySet().retainAll(sealed.stream().map(Summary::segment).collect(Collectors.toSet()));
            }
        }
    }

    private List<Entry> readIndex(Summary summary) {
        List<Entry> indexed = storedIndex(summary);
        if (indexed != null) {
            return indexed;
        }
        List<Entry> entries = new ArrayList<>();
        if (!scan(summary.segment(), entries)) {
            noteDamage(RecordLog.position(summary.segment(), Integer.MAX_VALUE));
        }
        return entries;
    }

    private @Nullable List<Entry> storedIndex(Summary summary) {
        Bytes index = summary.indexPosition() == NO_INDEX ? null : contentAt(summary.indexPosition());
        return index == null ? null : Codec.of(Index.class).decode(index).entries();
    }

    private static Share shareOf(List<Entry> entries, long endPosition, Predicate<Label> matches) {
        long[] bytes = new long[2];
        for (int at = 0; at < entries.size(); at++) {
            long end = at + 1 < entries.size() ? entries.get(at + 1).position() : endPosition;
            bytes[matches.test(entries.get(at).label()) ? 0 : 1] +=
                    end - entries.get(at).position();
        }
        return new Share(bytes[0], bytes[1]);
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
        return scanFrom(RecordLog.position(segment, 0), (entry, content) -> into.add(entry));
    }

    private boolean scanFrom(long start, BiPredicate<Entry, Bytes> visitor) {
        return log.scanFrom(start, (position, record) -> {
            ByteReader in = new ByteReader(record);
            Label label = LABELS.read(in);
            return label.equals(Label.NOTHING) || visitor.test(new Entry(label, position), in.getRaw(in.remaining()));
        });
    }

    /** One with a negative key only describes a record that the others name. */
    private static int spansOf(Label label) {
        int count = 0;
        for (Label.Span span : label.spans()) {
            count += span.key() >= 0 ? 1 : 0;
        }
        return count;
    }

    private void appendIndex() {
        if (indexPosition == NO_INDEX) {
            Index index =
                    new Index(Stream.concat(active.stream(), unsynced.stream()).toList());
            indexPosition = log.appendAtSync(
                    LABELS.encode(Label.NOTHING), Codec.of(Index.class).encode(index));
        }
    }

    private void seal() {
        appendIndex();
        Summary summary = summarize(log.activeSegment(), active, indexPosition);
        log.roll();
        indexPosition = NO_INDEX;
        activeSpans = 0;
        synchronized (this) {
            sealed = Stream.concat(sealed.stream(), Stream.of(summary)).toList();
            active.clear();
        }
        upkeep.execute(this::saveSummaries);
    }

    private static Summary summarize(int segment, List<Entry> entries, long indexPosition) {
        return new Summary(
                segment, Label.around(entries.stream().map(Entry::label).toList()), indexPosition);
    }

    /** Saves the latest, so an upkeep that has fallen behind has only one save to make. */
    private void saveSummaries() {
        List<Summary> latest;
        synchronized (this) {
            latest = sealed;
        }
        if (!latest.equals(saved)) {
            summaryFile.write(Codec.of(Summaries.class).encode(new Summaries(latest)));
            saved = latest;
        }
    }

    /** Returns false if it finds a sealed segment missing or damaged. */
    private boolean loadSummaries() {
        Map<Integer, Summary> listed = new HashMap<>();
        Bytes bytes = summaryFile.readIfIntact();
        if (bytes != null) {
            Codec.of(Summaries.class).decode(bytes).segments().forEach(each -> listed.put(each.segment(), each));
        }
        boolean intact = true;
        List<Integer> segments = log.segments();
        List<Summary> summaries = new ArrayList<>();
        for (int segment : segments.subList(0, segments.size() - 1)) {
            Summary summary = listed.remove(segment);
            if (summary == null) {
                List<Entry> entries = new ArrayList<>();
                intact &= scan(segment, entries);
                summary = summarize(segment, entries, NO_INDEX);
            }
            summaries.add(summary);
        }
        sealed = summaries;
        return intact && listed.isEmpty();
    }
}
