package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.Inventory;
import dev.millrace.cluster.backup.Stock;
import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.control.BackupProgress;
import dev.millrace.cluster.control.CutHolds;
import dev.millrace.cluster.sequencer.ArchivedState;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings an archive up to date with a running cluster. Its methods throw {@link MillraceException}, and may be called again if that is
 * retryable. After a failure of the store, make a new one.
 */
public final class Archiver {
    private static final long COMMIT_GAP_MS = 1000;
    /** A standby copies each unit this often. A restore computes the windows again from there, and the cluster keeps its log as long. */
    private static final long UNIT_GAP_MS = 30_000;

    /**
     * The archive after a commit.
     *
     * @param endTime the archive has every record that was accepted before this time
     * @param omissions rises whenever this run leaves something out, since the cluster has lost every copy. A check says what
     */
    public record Standing(long endTime, long copiedBytes, long archiveBytes, long omissions) {}

    private static final String LOST_END = "ends with ticks that the cluster has lost since";

    private final ArchiveStore store;
    private final NodeLine line;
    private final Asker asker;
    private final ArchiveWriter archive;
    private final Source source;
    private final UnitCopier copier;
    private final StateCopier state;
    private final Map<Unit, Entry.UnitCopy> units = new LinkedHashMap<>();
    /** When a standby last tried to copy each, by the cluster's time. */
    private final Map<Unit, Long> triedAt = new HashMap<>();
    /** With {@link #firstGoal}, how far the call under way has come. Doing the same again is no progress. */
    private final Set<Unit> copiedOnce = new HashSet<>();

    /** Those of the last commit. */
    private @Nullable Holdings committed;

    private long firstGoal;
    private long omissions;
    private boolean follows;
    private LogCopier log;
    private long nextCommitAtMs;
    private volatile long wholeAsOfMs = Long.MIN_VALUE;

    /**
     * Takes the archive over, or begins one in an empty store, once the cluster has answered and has been found to be the right one.
     *
     * @param nodes the addresses of some of the cluster's nodes
     * @param runId drawn at random, once for the command, so that the status knows it again after a failure
     * @param patienceMs how long to go on trying with no progress
     * @param mayBegin false if the store is known to have had an archive, so that an empty one can only be a failure
     */
    public Archiver(
            ArchiveStore store,
            SinkLocker locker,
            NodeLine line,
            List<String> nodes,
            long runId,
            long patienceMs,
            boolean mayBegin) {
        this.store = store;
        this.line = line;
        asker = new Asker(line, patienceMs);
        Manifest seen = mayBegin ? Manifest.unlessEmpty(store) : Manifest.stillIn(store);
        source = new Source(line, asker, nodes, seen == null ? 0 : seen.clusterId(), runId);
        Head end = seen == null ? null : seen.end();
        if (!mayBegin && end != null) {
            // It is a standby that begins again after a failure.
            source.tell(new BackupProgress(true, end.time()));
        }
        if (asker.persist(() -> isLost(end, source))) {
            throw ArchiveWriter.onlyCopy(store, LOST_END);
        }
        // Another backup may have committed meanwhile.
        Manifest found = seen == null ? Manifest.unlessEmpty(store) : Manifest.stillIn(store);
        if (found != null
                && found.end() != null
                && found.clusterId() != source.stock().clusterId()) {
            throw ArchiveReader.refusal(store, "is of another cluster, and was left as it is");
        }
        // Blobs are named for their writer, so each needs an id of its own.
        archive =
                new ArchiveWriter(store, found, found == null ? runId : HashCommon.murmurHash3(runId + found.writer()));
        copier = new UnitCopier(source, asker, archive, () -> omissions++);
        state = new StateCopier(source, asker, copier, archive, locker);
        log = new LogCopier(source, archive, () -> omissions++);
        committed =
                archive.end() == null ? null : new Restorer(store, Restorer.ALONE, archive.manifest(), true).holdings();
        archive.committed().forEach(entry -> {
            if (entry instanceof Entry.UnitCopy copy && !copy.unit().equals(Unit.SEQUENCER)) {
                units.put(copy.unit(), copy);
            }
        });
    }

    /** By this run. Safe from any thread. */
    public long copiedBytes() {
        return archive.writtenBytes();
    }

    /** The archive has all that was acknowledged this long ago. Empty before this run's first commit. Safe from any thread. */
    public OptionalLong lagMs() {
        long asOfMs = wholeAsOfMs;
        return asOfMs == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(line.steadyMs() - asOfMs);
    }

    /** Returns once the archive has all that was acknowledged before the call. */
    public Standing backUp() {
        copiedOnce.clear();
        firstGoal = Long.MAX_VALUE;
        unlessRefused(() -> asker.persist(
                this::commitAfterCatchingUp, () -> Math.min(firstGoal, log.copiedThrough()) + copiedOnce.size()));
        copier.forgetFailedTries();
        archive.sweep();
        return new Standing(
                Objects.requireNonNull(archive.end()).time(), copiedBytes(), archive.committedBytes(), omissions);
    }

    /**
     * Gives a {@link Restorer#check} of the last commit. It may run on another thread while the backup goes on, but must have ended before
     * the next is asked for.
     */
    public Supplier<Lacks> prepareCheck(Restorer.Crew crew) {
        Manifest pinned = archive.pin();
        return () -> {
            try {
                return new Restorer(store, crew, pinned, true).check();
            } finally {
                archive.unpin();
            }
        };
    }

    /** For a standby, between two calls of {@link #backUp}. It renews the oldest copies of units, and returns when the next is due. */
    public void awaitNextRound() {
        follows = true;
        long dueAtMs = nextCommitAtMs;
        unlessRefused(() -> renewCopiesUntil(dueAtMs));
        line.sleep(Math.max(0, dueAtMs - line.steadyMs()));
    }

    /** Lets the cluster cut its log at once, and not only when the hold lapses. */
    public void release() {
        source.holdCutAt(CutHolds.NONE);
        ifPossible(source::takeStock);
    }

    private static boolean isLost(@Nullable Head end, Source source) {
        source.takeStock();
        return end != null && source.hasLost(end.index(), end.time());
    }

    /** A backup that is refused for good leaves nothing behind. */
    private void unlessRefused(Runnable work) {
        try {
            work.run();
        } catch (MillraceException refusal) {
            if (!refusal.code().retryable()) {
                archive.abandon();
            }
            throw refusal;
        }
    }

    private void renewCopiesUntil(long dueAtMs) {
        Stock stock = source.stock();
        for (Stock.Need need : stock.needs()) {
            Entry.UnitCopy old = units.get(need.unit());
            long lastAt = Math.max(
                    triedAt.getOrDefault(need.unit(), 0L),
                    old == null ? 0 : old.head().time());
            if (stock.head().time() - lastAt >= UNIT_GAP_MS && need.through() > 0 && line.steadyMs() < dueAtMs) {
                triedAt.put(need.unit(), stock.head().time());
                ifPossible(() -> copy(need, this::commitIfDue));
            }
        }
    }

    private Head commitAfterCatchingUp() {
        boolean isLevel = lagMs().orElse(Long.MAX_VALUE) < UNIT_GAP_MS;
        if (!isLevel || !tryToCommit()) {
            catchUp();
            if (!tryToCommit()) {
                throw new MillraceException(
                        ErrorCode.UNAVAILABLE, "the cluster's shards change faster than they can be copied");
            }
        }
        return Objects.requireNonNull(archive.end());
    }

    /** The log comes first, since that may take hours, and the cut waits only minutes for the copies of units. */
    private void catchUp() {
        Stock stock = source.takeStock();
        firstGoal = Math.min(firstGoal, stock.head().index());
        checkLineage();
        log.copyThrough(stock.head().index());
        holdCut();
        for (Stock.Need need : source.takeStock().needs()) {
            if (!isMet(need)) {
                copy(need, () -> {});
                copiedOnce.add(need.unit());
            }
        }
    }

    private void copy(Stock.Need need, Runnable meanwhile) {
        units.put(need.unit(), copier.copy(need, units.get(need.unit()), meanwhile));
        holdCut();
    }

    private void holdCut() {
        source.holdCutAt(source.stock().needs().stream()
                .filter(Stock.Need::followsCut)
                .map(need -> units.get(need.unit()))
                .mapToLong(copy -> copy == null ? 0 : copy.through())
                .reduce(CutHolds.NONE, Math::min));
    }

    private void commitIfDue() {
        if (line.steadyMs() >= nextCommitAtMs) {
            ifPossible(this::tryToCommit);
        }
    }

    /** False if something that the archive has is too old or too new for the cluster's present tick. */
    private boolean tryToCommit() {
        long beganMs = line.steadyMs();
        nextCommitAtMs = beganMs + COMMIT_GAP_MS;
        Inventory inventory = state.catchUp();
        Stock stock = inventory.stock();
        checkLineage();
        log.copyThrough(stock.head().index());
        units.values().removeIf(copy -> copy.head().index() > stock.head().index());
        if (!log.endsAt(stock.head())
                || log.wholeFrom() > stock.head().index()
                || !stock.needs().stream().allMatch(this::isMet)) {
            return false;
        }
        Set<Unit> needed = stock.needs().stream().map(Stock.Need::unit).collect(Collectors.toSet());
        units.keySet().retainAll(needed);
        triedAt.keySet().retainAll(needed);
        ArchivedState now = state.now();
        Holdings holdings = new Holdings(now);
        Optional<String> deletion =
                committed == null ? Optional.empty() : holdings.deletedSince(committed, now.view(), log.purged);
        archive.commit(
                inventory,
                deletion,
                Stream.concat(Stream.concat(state.entries(), units.values().stream()), log.packsAt(stock)));
        committed = holdings;
        log.purged.clear();
        wholeAsOfMs = beganMs;
        source.tell(new BackupProgress(follows, stock.head().time()));
        return true;
    }

    private boolean isMet(Stock.Need need) {
        Entry.UnitCopy copy = units.get(need.unit());
        return copy == null
                ? need.through() == 0
                : copy.through() >= need.through() && copy.lossesKnownAt() == need.lossesKnownAt();
    }

    /** An archive with ticks that the cluster has lost may hold the only copy of their records, so it is never written over. */
    private void checkLineage() {
        if (log.hasDiverged()) {
            log = new LogCopier(source, archive, () -> omissions++);
            if (log.hasDiverged()) {
                throw archive.onlyCopyOf(LOST_END);
            }
        }
    }

    private static void ifPossible(Runnable work) {
        try {
            work.run();
        } catch (MillraceException refusal) {
            Asker.throwUnlessRetryable(refusal);
        }
    }
}
