package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RunningTime;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's results for one shard, in memory and on disk. */
public final class ResultStore {
    /** Saved results stay in memory this long, so that a reader who changes replica needs no disk. */
    private static final long LINGER_MS = 3_000;

    /** With so much unsaved, it saves unasked. That also bounds a chunk. */
    private static final long UNSAVED_BYTES = 4 << 20;

    /** While the disk is full, a shard goes on until it has so much in memory. */
    private static final long TRICKLE_BYTES = DiskAccount.FEW_BYTES / 2;

    private static final long EXPIRY_GAP_MS = 10_000;
    private static final long COPIES_REST_MS = 30_000;

    /** What all of a node's stores share. */
    public record Host(
            Environment environment,
            Messenger messenger,
            ClusterView view,
            ResultRoom room,
            RecentWrites writes,
            Unread unread) {}

    private final ClusterView view;
    private final WorkQueue io;
    private final ResultArchive archive;
    private final ResultRoom room;
    private final RecentWrites writes;
    private final Unread unread;
    private final Purger purger;
    private final SpanCopy.Context copying;
    private final GapFiller filler;
    private final RecentResults recent;
    private final StoreReads reads;
    /** Kept until the query is forgotten, since a later subscriber must learn why its windows end. */
    private final Map<Long, QueryStop> stops = new TreeMap<>();

    /** The disk, as of the last task that finished. */
    private Manifest onDisk = Manifest.EMPTY;
    /** Spans that no replica has. They do not hold back {@link #savedThrough}, since waiting would not help. */
    private Spans lost = Spans.NONE;

    private final List<Runnable> awaitingDisk = new ArrayList<>();
    private List<Long> keptForReaders = List.of();
    private long unsavedFrom;
    private long unsavedBytes;
    private long expiredAt;
    private long copiesRestUntil;
    private long purgesKnownAt;
    private int savesUnderWay;
    private long writtenThrough;
    private long knownOnDiskAt;
    private long lossesKnownAt;
    private boolean loaded;
    private boolean discarded;

    /**
     * Starts to load what the disk has, and can be used at once.
     *
     * @param io the one queue for this shard's folder, which earlier stores of the shard used too
     */
    public ResultStore(ShardId shard, Host host, WorkQueue io) {
        Environment environment = host.environment();
        view = host.view();
        room = host.room();
        writes = host.writes();
        unread = host.unread();
        this.io = io;
        recent = new RecentResults(room);
        archive = new ResultArchive(environment, shard.toString());
        reads = new StoreReads(this, recent, archive, io, view);
        purger = new Purger(shard, view, this, archive);
        copying = new SpanCopy.Context(shard, this, environment, host.messenger(), view);
        filler = new GapFiller(copying);
        lossesKnownAt = view.losses().latestAt();
        io.post(archive::load);
        changeDisk(forgetVoid(), () -> {
            loaded = true;
            addStops(onDisk.stops());
        });
    }

    /** The names of the shards that have results on this disk. It blocks. */
    public static List<String> namesOn(Disk disk) {
        return disk.folders(ResultFolder.ROOT);
    }

    /** Deletes the results of a shard that has no store. */
    public static void delete(String name, Environment environment, WorkQueue io) {
        io.post(new ResultArchive(environment, name)::deleteAll);
    }

    /** Frees what saves that failed have left. It blocks, and no store may be open. */
    public static void dropUncommitted(Disk disk) {
        namesOn(disk).forEach(name -> new ResultFolder(disk, name).dropUncommitted());
    }

    /**
     * Adds all results with {@code from < window_end <= to}. The span may leave a gap, or repeat what is here.
     *
     * @return the results, less any that an earlier call gave
     */
    public ResultBlock append(long from, long to, ResultBlock results) {
        if (to <= recent.to() || discarded) {
            return ResultBlock.EMPTY;
        }
        if (from > recent.to()) {
            saveNow(() -> {});
            recent.restartAt(from);
            unsavedFrom = from;
            // Once that save is done, whatever the disk lacks before this time is a gap.
            io.run(() -> {}, () -> onWritten(from));
        }
        ResultBlock fresh = from < recent.to()
                ? new BlockBuilder().addAfter(results, recent.to()).build()
                : results;
        recent.extend(to, fresh);
        if (fresh.windowCount() > 0) {
            unsavedBytes += BlockBuilder.bytesOf(fresh);
        }
        trim();
        return fresh;
    }

    /** As the other. Readers are given these from the disk. */
    public void append(long from, long to, Spill results) {
        if (to <= recent.to() || discarded) {
            delete(results);
            return;
        }
        saveNow(() -> {});
        recent.restartAt(to);
        unsavedFrom = to;
        savesUnderWay++;
        write(new Spans.Span(from, to), results, LastWindows.NONE, added -> {
            writes.add(added);
            savesUnderWay--;
            onWritten(to);
        });
    }

    /** What it gives begins a spill of the results after a given time, on any thread. Only a fork's queries are known in advance. */
    public LongFunction<Spill> spills() {
        Long2LongMap retentionsMs = new Long2LongOpenHashMap();
        if (copying.shard().isForked()) {
            QueryInfo.withTwins(copying.queries().toList())
                    .forEach(query ->
                            retentionsMs.put(query.id(), view.twinRetentions().of(query)));
        }
        return from -> new Spill(copying.environment(), room::newSpillFileId, retentionsMs, from);
    }

    /** Deletes the results that a loss has made void. Call it before anything is computed without the lost records. */
    public void onLossNamed() {
        long through = soundThrough(view.losses()).applyAsLong(lossesKnownAt);
        lossesKnownAt = view.losses().latestAt();
        if (recent.to() > through) {
            saveNow(() -> {});
            recent.restartAt(through);
            unsavedFrom = through;
        }
        if (!discarded) {
            changeDisk(forgetVoid(), () -> writtenThrough = Math.min(writtenThrough, through));
        }
    }

    private Runnable forgetVoid() {
        NamedLosses losses = view.losses().copy();
        LongUnaryOperator soundThrough = soundThrough(losses);
        return () -> archive.forgetVoid(soundThrough, losses.latestAt());
    }

    /** By what was known of the losses. A fork has no results before its edge, whatever it has lost there. */
    private LongUnaryOperator soundThrough(NamedLosses losses) {
        ShardId shard = copying.shard();
        Fork fork = view.shardMap().fork(shard);
        return knownAt -> Math.max(fork == null ? 0 : fork.edge(), losses.soundThrough(shard, knownAt));
    }

    /** Call it a few times a second. */
    public void doChores() {
        discountPurged();
        if (!awaitingDisk.isEmpty() && room.maySave(unsavedBytes)) {
            List<Runnable> waited = List.copyOf(awaitingDisk);
            awaitingDisk.clear();
            saveNow(() -> waited.forEach(Runnable::run));
        }
        trim();
        if (loaded) {
            purger.review();
        }
        // A shard that waits for the disk saves no checkpoint, and nothing else would delete what expires.
        if (!room.hasDiskFor(DiskUse.HOGS_RESULTS) && savesUnderWay == 0 && view.time() - expiredAt >= EXPIRY_GAP_MS) {
            expiredAt = view.time();
            write(new Spans.Span(0, 0), List.of(), LastWindows.NONE, added -> {});
        }
    }

    /** Saves, and forgets what is saved, as far as memory and age call for. */
    private void trim() {
        boolean crowded = room.isCrowded();
        boolean wouldHelp = room.isFull() ? unsavedBytes > 0 : crowded && unsavedBytes > room.heldBytes() / 32;
        if ((unsavedBytes >= UNSAVED_BYTES || (wouldHelp && savesUnderWay == 0)) && room.hasDiskFor(DiskUse.RESULTS)) {
            saveNow(() -> {});
        }
        recent.evict(crowded ? writtenThrough : Math.min(writtenThrough, view.time() - LINGER_MS));
    }

    /** When memory is full, each shard waits for its own results to be saved, and not for others'. */
    public boolean hasRoom() {
        boolean isForked = copying.shard().isForked();
        // A shard that waits holds the log's cut, so that no record expires. Only one that is about to lose a query can
        // afford to wait early.
        if (isForked && !room.hasDiskFor(DiskUse.HOGS_RESULTS) && writes.hasHog(copying.shard())) {
            return false;
        }
        return (room.hasDiskFor(DiskUse.RESULTS) || unsavedBytes < TRICKLE_BYTES)
                && (!room.isFull() || (!isForked && savesUnderWay == 0));
    }

    /** Windows that were purged while they waited for the disk will need none of it. */
    private void discountPurged() {
        if (purgesKnownAt == view.purges().latestAt() || room.maySave(unsavedBytes)) {
            return;
        }
        purgesKnownAt = view.purges().latestAt();
        unsavedBytes = 0;
        for (ResultBlock block : recent.blocksAfter(unsavedFrom)) {
            for (int index = 0; index < block.windowCount(); index++) {
                StoredWindow window = StoredWindow.of(block, index);
                unsavedBytes += window.place() > view.purges().through(window.queryId()) ? 1 + window.length() : 0;
            }
        }
    }

    /** See {@link ReadReply.Page}. */
    public long knownAt() {
        return Math.max(knownOnDiskAt, Math.max(view.shardMap().changedAt(), view.noticesChangedAt()));
    }

    public void addStops(List<QueryStop> newStops) {
        newStops.forEach(stop -> stops.merge(stop.queryId(), stop, QueryStop::orEarlier));
    }

    public List<QueryStop> stopsOf(LongPredicate queries) {
        return stops.isEmpty()
                ? List.of()
                : stops.values().stream()
                        .filter(stop -> queries.test(stop.queryId()))
                        .toList();
    }

    /** Syncs what has been appended, once the disk has room for it. */
    public void save(Runnable then) {
        if (room.maySave(unsavedBytes)) {
            saveNow(then);
        } else {
            awaitingDisk.add(then);
        }
    }

    /** It also deletes what has expired. */
    private void saveNow(Runnable then) {
        Spans.Span span = new Spans.Span(unsavedFrom, recent.to());
        unsavedFrom = span.to();
        unsavedBytes = 0;
        savesUnderWay++;
        write(span, recent.blocksAfter(span.from()), LastWindows.NONE, added -> {
            writes.add(added);
            savesUnderWay--;
            onWritten(span.to());
            trim();
            then.run();
        });
    }

    /** The disk has every kept result through this time, apart from any that every replica has lost. */
    public long savedThrough() {
        return settled().firstGapAfter(0).from();
    }

    /** Copies what follows {@link #savedThrough} from the other replicas, and says whether it got as far as asked. */
    public void copyAhead(long through, Consumer<Boolean> then) {
        new SpanCopy(copying, new Spans.Span(savedThrough(), through), new CopyAhead(then)).step();
    }

    /** The time of the newest results here. There may be gaps before it. */
    public long head() {
        return Math.max(recent.to(), onDisk.held().end());
    }

    /** The blocks with all results from this time through {@link #head}, or null if they are not all in memory. */
    public @Nullable List<ResultBlock> recentAfter(long after) {
        return after >= recent.from() && recent.to() == head() ? recent.blocksAfter(after) : null;
    }

    public StoreReads reads() {
        return reads;
    }

    /** A sentence for the operator, if results that should be kept are lost on every replica, or if some cannot expire. */
    public @Nullable String problem() {
        QueryInfo kept = keptForReaders.stream()
                .map(view.catalog()::query)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return filler.problem() != null || kept == null
                ? filler.problem()
                : "Results of query " + kept.name().written()
                        + " are kept past their retention, since another query has yet to read them.";
    }

    /** Deletes everything. Later saves do nothing. */
    public void discard() {
        discarded = true;
        recent.restartAt(recent.to());
        io.post(archive::deleteAll);
    }

    /** The earliest span that this replica has passed and does not hold, if there is one. */
    Spans.@Nullable Span firstGap() {
        Spans.Span gap = settled().firstGapAfter(0);
        long to = Math.min(gap.to(), writtenThrough);
        return discarded || gap.from() >= to ? null : new Spans.Span(gap.from(), to);
    }

    /** A fork's old results may be of any size, and its other replicas have them. */
    boolean hasDiskForCopies() {
        return view.time() >= copiesRestUntil
                && room.hasDiskFor(copying.shard().isForked() ? DiskUse.HOGS_RESULTS : DiskUse.RESULTS);
    }

    void restFromCopies() {
        copiesRestUntil = view.time() + COPIES_REST_MS;
    }

    boolean isLoaded() {
        return loaded;
    }

    boolean isDiscarded() {
        return discarded;
    }

    void giveUpOn(Spans.Span span) {
        lost = lost.plus(span.from(), span.to());
    }

    /** The blocks have every result in the span but those that {@code deleted} accounts for, and may have others. */
    void write(Spans.Span span, List<ResultBlock> blocks, LastWindows deleted, Consumer<Long2LongMap> then) {
        if (discarded) {
            io.run(() -> {}, () -> then.accept(Long2LongMaps.EMPTY_MAP));
            return;
        }
        Long2LongMap retentionsMs = retentionsOf(blocks);
        Long2LongMap purged = new Long2LongOpenHashMap();
        if (view.purges().latestAt() > span.from()) {
            retentionsMs
                    .keySet()
                    .forEach(queryId -> purged.put(queryId, view.purges().through(queryId)));
        }
        LongSet forgotten = forgottenQueries();
        stops.keySet().removeAll(forgotten);
        boolean knowsAllStops = loaded;
        List<QueryStop> knownStops = List.copyOf(stops.values());
        long now = view.time();
        long cutTime = view.cutOf(copying.shard());
        RunningTime running = view.running();
        Map<Long, Long> readThroughs = unread.readThroughs();
        Map<Long, Long> lengthenedMs = view.resultRetentions().lengthenedMs();
        long knownAt = knownAt();
        useDisk(
                () -> {
                    Long2LongMap added = archive.store(span, blocks, retentionsMs, purged);
                    archive.noteDeleted(deleted);
                    archive.expire(now, cutTime, running, readThroughs, lengthenedMs);
                    archive.scrubALittle();
                    archive.forgetQueries(forgotten);
                    List<QueryStop> unseen =
                            knowsAllStops ? List.of() : archive.manifest().stops();
                    archive.commit(
                            Stream.concat(knownStops.stream(), unseen.stream()).toList(), knownAt);
                    return added;
                },
                then);
    }

    /** The same for a spill, which is the store's from now on. */
    void write(Spans.Span span, Spill spill, LastWindows deleted, Consumer<Long2LongMap> then) {
        Long2LongMap added = new Long2LongOpenHashMap();
        if (discarded) {
            delete(spill);
        } else {
            spill.onTaken();
            Map<Long, Long> purged = copying.queries()
                    .map(QueryInfo::id)
                    .filter(queryId -> view.purges().through(queryId) > spill.from())
                    .collect(Collectors.toMap(queryId -> queryId, view.purges()::through));
            io.post(() -> added.putAll(archive.store(span, spill, purged)));
        }
        write(new Spans.Span(0, 0), List.of(), deleted, none -> then.accept(added));
    }

    void delete(Spill spill) {
        spill.onTaken();
        io.post(spill::delete);
    }

    void changeDisk(Runnable task, Runnable then) {
        useDisk(
                () -> {
                    task.run();
                    return true;
                },
                done -> then.run());
    }

    <T> void useDisk(Supplier<T> task, Consumer<T> then) {
        record Outcome<T>(T result, Manifest manifest, long knownAt, List<Long> keptForReaders) {}
        io.submit(
                () -> new Outcome<>(task.get(), archive.manifest(), archive.knownAt(), archive.keptForReaders()),
                outcome -> {
                    onDisk = outcome.manifest();
                    knownOnDiskAt = outcome.knownAt();
                    keptForReaders = outcome.keptForReaders();
                    filler.wake();
                    then.accept(outcome.result());
                });
    }

    private void onWritten(long through) {
        writtenThrough = through;
        filler.wake();
    }

    private Spans settled() {
        Spans settled = onDisk.held();
        for (Spans.Span span : lost.spans()) {
            settled = settled.plus(span.from(), span.to());
        }
        return settled;
    }

    private Long2LongMap retentionsOf(List<ResultBlock> blocks) {
        Long2LongMap retentionsMs = new Long2LongOpenHashMap();
        for (ResultBlock block : blocks) {
            for (long queryId : block.queryIds()) {
                if (!retentionsMs.containsKey(queryId)) {
                    QueryInfo query = view.catalog().query(queryId);
                    // The catalog forgets a query only when all its results have expired.
                    retentionsMs.put(
                            queryId, query == null ? 0 : view.twinRetentions().of(query));
                }
            }
        }
        return retentionsMs;
    }

    /** Those that the store remembers something about, and the catalog no longer has. */
    private LongSet forgottenQueries() {
        LongSet forgotten = new LongOpenHashSet();
        if (view.time() >= head()) {
            LongStream.concat(
                            Arrays.stream(onDisk.deleted().queryIds()),
                            stops.keySet().stream().mapToLong(Long::longValue))
                    .filter(queryId -> view.catalog().query(queryId) == null)
                    .forEach(forgotten::add);
        }
        return forgotten;
    }
}
