package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.cluster.sequencer.SinkSecrets;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Codec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the ticks and their batches, in order. After a refusal it goes on from where it was. */
final class LogCopier {
    private static final int BATCHES_ASKED = 256;

    private record Wanted(long tickIndex, long tickTime, TickBatch batch) {}

    /** The ids of the queries whose results the ticks have purged since its owner last emptied this. */
    final Set<Long> purged = new HashSet<>();

    private final Source source;
    private final Runnable onOmission;
    private final ArchiveWriter archive;
    private final Set<Entry.Pack> packs = new LinkedHashSet<>();
    private final PackWriter ticks;
    /** By retention, so that a stream which is kept long keeps no other's records. */
    private final Map<Long, PackWriter> batches = new TreeMap<>();
    /** Those of the ticks so far that are still to be copied. */
    private final Deque<Wanted> wanted = new ArrayDeque<>();

    private long lastIndex;
    private long lastTime;
    private long wholeFrom;

    /** {@code onOmission} runs when it goes on without records that have not expired. */
    LogCopier(Source source, ArchiveWriter archive, Runnable onOmission) {
        this.source = source;
        this.onOmission = onOmission;
        this.archive = archive;
        ticks = new PackWriter(Entry.Pack.Kind.TICKS, archive, packs);
        archive.committed().forEach(entry -> {
            if (entry instanceof Entry.Pack pack && pack.kind() != Entry.Pack.Kind.COMMANDS) {
                packs.add(pack);
            }
        });
        Head end = archive.end();
        lastIndex = end == null ? 0 : end.index();
        lastTime = end == null ? 0 : end.time();
    }

    /** What was left out had expired by this tick, so the archive may end no earlier. */
    long wholeFrom() {
        return wholeFrom;
    }

    /** Whether the cluster has gone on without the last tick that was copied. Call it with a fresh stock. */
    boolean hasDiverged() {
        return source.hasLost(lastIndex, lastTime);
    }

    /** The last tick of which it has everything. */
    long copiedThrough() {
        return wanted.isEmpty() ? lastIndex : wanted.element().tickIndex() - 1;
    }

    boolean endsAt(Head head) {
        return lastIndex == head.index() && lastTime == head.time();
    }

    void copyThrough(long index) {
        while (!wanted.isEmpty() || lastIndex < index) {
            Stock stock = source.stock();
            if (!wanted.isEmpty()) {
                copyBatches(stock);
            } else if (lastIndex + 1 < stock.cut().firstKeptTick()) {
                lastIndex = stock.cut().firstKeptTick() - 1;
                wholeFrom = stock.head().index();
            } else {
                source.readTicks(lastIndex + 1, index).forEach(this::add);
            }
        }
    }

    /** All that has been copied, less what has expired by the stock's tick. */
    Stream<Entry.Pack> packsAt(Stock stock) {
        ticks.flush();
        batches.values().forEach(PackWriter::flush);
        Map<Integer, Stock.Retention> streams = streamsOf(stock);
        packs.removeIf(pack -> pack.kind() == Entry.Pack.Kind.TICKS
                ? pack.lastIndex() < stock.cut().firstKeptTick()
                : pack.streamIds().stream().allMatch(id -> hasExpired(streams.get(id), pack.lastTime())));
        return packs.stream();
    }

    private void add(Tick tick) {
        Invariants.check(tick.index() == lastIndex + 1, "ticks are copied in order");
        ticks.add(tick.index(), tick.time(), out -> Codec.of(Tick.class).write(SinkSecrets.hiddenIn(tick), out));
        tick.batches().forEach(batch -> wanted.add(new Wanted(tick.index(), tick.time(), batch)));
        for (Change change : tick.changes()) {
            if (change instanceof Change.ResultsPurged purge) {
                purged.add(purge.queryId());
            }
        }
        lastIndex = tick.index();
        lastTime = tick.time();
    }

    private void copyBatches(Stock stock) {
        Map<Integer, Stock.Retention> streams = streamsOf(stock);
        if (wanted.removeIf(each -> hasExpired(streams.get(each.batch().streamId()), each.tickTime()))) {
            wholeFrom = stock.head().index();
            return;
        }
        List<TickBatch> asked =
                wanted.stream().limit(BATCHES_ASKED).map(Wanted::batch).toList();
        for (BatchSource.Fetched fetched : source.ask(
                        new BackupRequest.ReadBatches(asked), BackupRequest.BatchesRead.class)
                .batches()) {
            Wanted next = wanted.element();
            if (fetched instanceof BatchSource.Fetched.Found found) {
                long retentionMs = Objects.requireNonNull(
                                streams.get(next.batch().streamId()))
                        .retentionMs();
                batches.computeIfAbsent(retentionMs, any -> new PackWriter(Entry.Pack.Kind.BATCHES, archive, packs))
                        .add(
                                next.tickIndex(),
                                new LoggedBatch(next.tickTime(), next.batch(), retentionMs, found.rows()));
            } else {
                doWithout(next);
            }
            wanted.remove();
        }
    }

    /** While windows wait for the batch, the archive as it stands is the better one. */
    private void doWithout(Wanted gone) {
        Predicate<Stock> expiredBy =
                stock -> hasExpired(streamsOf(stock).get(gone.batch().streamId()), gone.tickTime());
        Stock now = expiredBy.test(source.stock()) ? source.stock() : source.takeStock();
        if (!expiredBy.test(now)) {
            if (gone.tickTime() > now.cut().time() && gone.tickIndex() > now.lossAcceptedThrough()) {
                throw new MillraceException(
                        ErrorCode.DATA_LOST,
                        "the cluster has lost every copy of some records that its windows need, so the archive stays as it was; see 'millrace status'");
            }
            onOmission.run();
        }
        wholeFrom = now.head().index();
    }

    private static Map<Integer, Stock.Retention> streamsOf(Stock stock) {
        return stock.streams().stream().collect(Collectors.toMap(Stock.Retention::streamId, stream -> stream));
    }

    /** A stream that the cluster has forgotten has no records. */
    private static boolean hasExpired(Stock.@Nullable Retention stream, long tickTime) {
        return stream == null || tickTime <= stream.expiredThrough();
    }
}
