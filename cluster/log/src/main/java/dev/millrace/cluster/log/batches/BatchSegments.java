package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.segments.Label;
import dev.millrace.cluster.log.segments.LabelledLog;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The batches on this disk. Streams with about the same retention share a <em>shelf</em>, so that one sync serves them
 * all and its segments expire whole. Calls block. One thread at a time may write, while one other reads.
 */
public final class BatchSegments {
    private static final Pattern SHELF = Pattern.compile("keep-(\\d{1,19})ms");
    private static final int FORMAT_VERSION = 1;
    private static final int SEGMENTS_IN_RETENTION = 8;

    /** How far an audit got under one {@link Placement#fingerprint}. */
    record AuditMark(long throughTick, int placement) {
        static final AuditMark NONE = new AuditMark(0, 0);
    }

    /** A mark holds only while each shelf is as long as it was then. An old disk thus carries its own old mark. */
    record SavedMark(AuditMark mark, List<ShelfEnd> ends) {}

    record ShelfEnd(long retentionMs, long position) {}

    private final Disk disk;
    private final Executor upkeep;
    private final SealedFile markFile;
    private final ConcurrentNavigableMap<Long, LabelledLog> byRetention = new ConcurrentSkipListMap<>();
    /** The writer's own, by retention. Never iterated. */
    private final Map<Long, Compactor> compactors = new HashMap<>();

    private final AuditMark markAtStart;

    /** Whether copies have been lost since {@link #takeDamage} last said so. */
    private final AtomicBoolean damaged = new AtomicBoolean();

    private volatile boolean areAllOpen;
    private long scrubbedRetentionMs;

    /** The upkeep is that of every {@link LabelledLog} here. */
    public BatchSegments(Disk disk, Executor upkeep) {
        this.upkeep = upkeep;
        this.disk = disk;
        this.markFile = new SealedFile(disk, "batches/audit", FORMAT_VERSION);
        this.markAtStart = provenMark();
    }

    AuditMark markAtStart() {
        return markAtStart;
    }

    boolean takeDamage() {
        return damaged.getAndSet(false);
    }

    /** Returns whether {@link #sealFull} is due. */
    boolean writeAndSync(List<Copy> copies) {
        Set<LabelledLog> written = new LinkedHashSet<>();
        for (Copy copy : copies) {
            LabelledLog shelf = shelfFor(copy.retentionMs());
            shelf.append(
                    new Label(List.of(spanOf(copy.id()), Compactor.spanOf(copy.streamId())), copy.latestTime()),
                    copy.rows());
            written.add(shelf);
        }
        boolean hasFilled = false;
        for (LabelledLog shelf : written) {
            shelf.commit();
            hasFilled |= shelf.isActiveFull();
        }
        return hasFilled;
    }

    void sealFull() {
        byRetention.values().forEach(LabelledLog::sealIfFull);
    }

    /** It follows the summaries of the segments that it vouches for. */
    void saveMark(AuditMark mark) {
        List<ShelfEnd> ends = new ArrayList<>();
        byRetention.forEach((retentionMs, shelf) -> ends.add(new ShelfEnd(retentionMs, shelf.endPosition())));
        upkeep.execute(() -> markFile.write(Codec.of(SavedMark.class).encode(new SavedMark(mark, ends))));
    }

    /** By each shelf's retention, when the oldest of these streams that it serves was created. */
    static Map<Long, Long> inUseSince(Collection<StreamInfo> live) {
        return live.stream()
                .collect(Collectors.toMap(stream -> roundUp(stream.retentionMs()), StreamInfo::createdAt, Math::min));
    }

    /** The streams' retentions name the segments, some of which may not have been opened since the start. */
    void deleteExpired(Horizon horizon, Map<Long, Long> inUseSince) {
        openAll();
        byRetention.forEach((retentionMs, shelf) -> {
            long since = inUseSince.getOrDefault(retentionMs, Long.MAX_VALUE);
            // What is older than every live stream of its shelf belongs to dropped ones.
            ToLongFunction<Label> keptMs = label -> label.latestTime() < since ? 0 : retentionMs;
            shelf.sealIfFirst(
                    label -> horizon.hasPassed(label.latestTime(), keptMs.applyAsLong(label) / SEGMENTS_IN_RETENTION));
            // The compactor sees to a segment with records that linger.
            shelf.deleteSegments(label -> horizon.hasPassed(label.latestTime(), keptMs.applyAsLong(label))
                    && !horizon.mayLinger(Compactor.streamsIn(label), label.latestTime()));
        });
    }

    private void openAll() {
        for (String folder : disk.folders("batches")) {
            Matcher shelf = SHELF.matcher(folder);
            if (shelf.matches()
                    && !byRetention.containsKey(Long.parseLong(shelf.group(1)))
                    && !disk.list("batches/" + folder).isEmpty()) {
                shelfFor(Long.parseLong(shelf.group(1)));
            }
        }
        areAllOpen = true;
    }

    /** The shelves of these retentions, and then the others, since a batch stays where it was when its stream's retention changes. */
    private Set<LabelledLog> shelvesToSearch(LongStream retentionsMs) {
        if (!areAllOpen) {
            openAll();
        }
        Set<LabelledLog> shelves = new LinkedHashSet<>();
        retentionsMs.forEach(retentionMs -> shelves.add(shelfFor(retentionMs)));
        shelves.addAll(byRetention.values());
        return shelves;
    }

    /** One {@link Compactor#step}, on the first shelf that has use for it. Returns whether any had. */
    boolean compact(Horizon horizon, DiskAccount account) {
        for (Map.Entry<Long, LabelledLog> shelf : byRetention.entrySet()) {
            if (compactors
                    .computeIfAbsent(shelf.getKey(), absent -> new Compactor(shelf.getValue()))
                    .step(horizon, account)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    public Bytes read(BatchId id, long retentionMs) {
        Bytes[] rows = {null};
        for (LabelledLog shelf : shelvesToSearch(LongStream.of(retentionMs))) {
            if (rows[0] == null) {
                shelf.search(label -> label.overlaps(id.incarnation(), id.number(), id.number()), entry -> {
                    rows[0] = shelf.read(entry);
                    return rows[0] == null;
                });
            }
        }
        return rows[0];
    }

    /** Those that no shelf has, in the order given. */
    List<Duty> lacking(List<Duty> duties) {
        Map<Label.Span, Duty> lacking = new LinkedHashMap<>();
        duties.forEach(duty -> lacking.put(spanOf(duty.batch().id()), duty));
        Label wanted = Label.around(lacking.keySet().stream(), 0);
        for (LabelledLog shelf :
                shelvesToSearch(duties.stream().mapToLong(Duty::retentionMs).distinct())) {
            shelf.search(label -> !lacking.isEmpty() && wanted.overlaps(label), entry -> {
                lacking.remove(entry.label().firstSpan());
                return !lacking.isEmpty();
            });
        }
        return List.copyOf(lacking.values());
    }

    /** As {@link LabelledLog#scrub}, over each shelf in turn. */
    boolean scrub(int bytes) {
        Map.Entry<Long, LabelledLog> next = byRetention.higherEntry(scrubbedRetentionMs);
        if (next == null) {
            scrubbedRetentionMs = 0;
        } else if (next.getValue().scrub(bytes)) {
            scrubbedRetentionMs = next.getKey();
        }
        return next == null;
    }

    private AuditMark provenMark() {
        Bytes bytes = markFile.readIfIntact();
        if (bytes == null) {
            return AuditMark.NONE;
        }
        SavedMark saved = Codec.of(SavedMark.class).decode(bytes);
        boolean complete = saved.ends().stream()
                .allMatch(end -> shelfFor(end.retentionMs()).endPosition() >= end.position());
        if (!takeDamage() && complete) {
            return saved.mark();
        }
        markFile.delete();
        return AuditMark.NONE;
    }

    private synchronized LabelledLog shelfFor(long retentionMs) {
        return byRetention.computeIfAbsent(
                roundUp(retentionMs),
                rounded -> new LabelledLog(disk, folderOf(rounded), upkeep, () -> damaged.set(true)));
    }

    private static String folderOf(long shelfRetentionMs) {
        return "batches/keep-" + shelfRetentionMs + "ms";
    }

    /** To four significant bits, which bounds the number of segments and keeps records at most an eighth longer. */
    static long roundUp(long retentionMs) {
        long bounded = Math.max(1, Math.min(retentionMs, 1L << 62));
        long step = Math.max(1, Long.highestOneBit(bounded) >> 3);
        return (bounded + step - 1) / step * step;
    }

    private static Label.Span spanOf(BatchId id) {
        return new Label.Span(id.incarnation(), id.number(), id.number());
    }
}
