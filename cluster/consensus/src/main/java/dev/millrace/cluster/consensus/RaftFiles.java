package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.storage.MirroredFile;
import dev.millrace.cluster.storage.MirroredLog;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A voter's snapshot file and log of {@link Write}s. Calls block. The snapshot may be saved and read on any thread, and
 * everything else belongs on one queue.
 */
final class RaftFiles {
    private static final int VERSION = 3;
    private static final String LOG_FOLDER = RaftIdentity.FOLDER + "/log";

    /** An empty file, there from when the log is found to be a copy until the gate has opened. Opening the log may wipe out what shows it. */
    private static final String RESTORED = RaftIdentity.FOLDER + "/restored";

    private static final Codec<Writes> WRITES = Codec.of(Writes.class);

    sealed interface Write permits Ballot, Put, Clear, Completeness {}

    record Ballot(int term, @Nullable Seat votedFor) implements Write {}

    /** Replaces any entries from its index on. */
    record Put(Entry entry) implements Write {}

    /** Drops all entries. */
    record Clear() implements Write {}

    /** Whether the log has all that this seat ever acknowledged, as far as a disk can know. See {@link VoteGate}. */
    record Completeness(boolean complete) implements Write {}

    record Writes(List<Write> writes) {}

    /** If the files are damaged, the entries are left out. */
    record Contents(
            Ballot ballot,
            LoadedSnapshot snapshot,
            List<Entry> entries,
            boolean damaged,
            boolean complete,
            boolean restored) {}

    private final Disk disk;
    private final DiskAccount account;
    private final MirroredFile snapshotFile;
    private final MirroredLog log;
    private final Map<Integer, Long> highestIndexBySegment = new HashMap<>();
    private Ballot ballot = new Ballot(0, null);
    private boolean complete;
    private @Nullable Contents contents;

    /** Put off until the first write, so that a voter which is kept from starting leaves the evidence alone. */
    private boolean needsRepair;

    /** Guarded by this, like {@link #closed} and the snapshot file. */
    private long snapshotIndex;

    private boolean closed;

    RaftFiles(Disk disk, DiskAccount account, List<String> founders, ReplicatedState state) {
        this.disk = disk;
        this.account = account;
        boolean restored = noteIfRestored(disk);
        disk.markAsOriginal(LOG_FOLDER);
        snapshotFile = snapshotFile(disk);

        snapshotFile.first().spool().delete();
        MirroredFile.Copy stored = snapshotFile.best();
        account.setAside(
                snapshotFile.first().path(),
                stored.check().fileBytes(),
                stored.check().fileBytes());
        LoadedSnapshot loaded = stored.check().isIntact()
                ? stored.file().readWith(in -> LoadedSnapshot.read(in, state))
                : new LoadedSnapshot(Snapshot.founding(founders), state.read(new ByteReader(Bytes.EMPTY)));
        Snapshot snapshot = loaded.head();
        snapshotIndex = snapshot.index();

        ArrayDeque<Entry> entries = new ArrayDeque<>();
        log = new MirroredLog(disk, LOG_FOLDER, VERSION, (content, segment) -> {
            for (Write write : WRITES.decode(content).writes()) {
                note(segment, write);
                replay(write, entries);
            }
        });
        boolean intact = log.wasIntact() && stored.check().health() != SealedFile.Health.CORRUPT;
        List<Entry> tail = tailAfter(snapshot, entries);
        boolean damaged = !intact || (!tail.isEmpty() && tail.get(0).index() != snapshot.index() + 1);
        needsRepair = damaged || (tail.isEmpty() && !entries.isEmpty());
        complete &= !damaged;
        contents = new Contents(ballot, loaded, damaged ? List.of() : tail, damaged, complete, restored);
    }

    static boolean exist(Disk disk) {
        return !disk.list(LOG_FOLDER).isEmpty();
    }

    /** Even those that later entries replaced. */
    static void forEachCommand(Disk disk, Consumer<Bytes> visitor) {
        if (exist(disk)) {
            noteIfRestored(disk);
            new MirroredLog(disk, LOG_FOLDER, VERSION, (content, segment) -> {
                        for (Write write : WRITES.decode(content).writes()) {
                            if (write instanceof Put put
                                    && put.entry().operation() instanceof Operation.Command command) {
                                visitor.accept(command.bytes());
                            }
                        }
                    })
                    .close();
        }
    }

    static SealedFile spool(Disk disk) {
        return snapshotFile(disk).first().spool();
    }

    /** The snapshot is later than the founding one, so every voter that is added fetches it. */
    static void beginWith(Disk disk, List<String> founders, Bytes state) {
        Snapshot head = new Snapshot(Roster.FOUNDING_INDEX + 1, 0, Roster.founding(founders));
        snapshotFile(disk).write(LoadedSnapshot.headOf(head).putRaw(state).view());
    }

    static void erase(Disk disk) {
        disk.list(LOG_FOLDER).forEach(name -> disk.delete(LOG_FOLDER + "/" + name));
        snapshotFile(disk).delete();
        forgetRestore(disk);
    }

    /** What the files held when they were opened. It can be taken once. */
    Contents takeContents() {
        Contents taken = Objects.requireNonNull(contents);
        contents = null;
        return taken;
    }

    /** Durable when it returns. */
    void write(List<Write> writes) {
        repairIfNeeded();
        append(writes);
        if (writes.contains(new Completeness(true))) {
            forgetRestore(disk);
        }
    }

    /**
     * Does nothing if a later snapshot was saved meanwhile, or if one that is not forced finds no room. Gives the index of the one on disk.
     */
    synchronized long saveSnapshot(LoadedSnapshot snapshot, boolean isForced) {
        if (!closed
                && snapshot.head().index() > snapshotIndex
                && snapshotFile.writeIfRoom(snapshot::writeTo, account, isForced)) {
            snapshotIndex = snapshot.head().index();
        }
        return snapshotIndex;
    }

    /** None unless the saved snapshot is the one that is asked for. */
    synchronized Piece snapshotPiece(SnapshotFetcher.SnapshotRequest request) {
        if (closed || request.index() != snapshotIndex) {
            return Piece.NONE;
        }
        try {
            return snapshotFile.first().piece(request.wanted());
        } catch (UncheckedIOException unreadable) {
            snapshotFile.scrub(account);
            return Piece.NONE;
        }
    }

    synchronized SealedFile.Check scrubSnapshot() {
        return closed ? SealedFile.Check.MISSING : snapshotFile.scrub(account);
    }

    /** Deletes the oldest segments, as far as a saved snapshot at this index covers them. */
    void trim(long coveredIndex) {
        repairIfNeeded();
        startSegment();
        highestIndexBySegment.values().removeIf(highestIndex -> highestIndex <= coveredIndex);
        log.deleteWhile(segment -> !highestIndexBySegment.containsKey(segment));
    }

    synchronized void close() {
        closed = true;
        log.close();
    }

    private static boolean noteIfRestored(Disk disk) {
        List<String> segments = disk.list(LOG_FOLDER);
        if (!segments.isEmpty() && disk.isCopy(LOG_FOLDER + "/" + segments.get(segments.size() - 1))) {
            disk.open(RESTORED).close();
        }
        return isRestored(disk);
    }

    private static boolean isRestored(Disk disk) {
        return disk.list(RaftIdentity.FOLDER).stream()
                .anyMatch(name -> RESTORED.equals(RaftIdentity.FOLDER + "/" + name));
    }

    private static void forgetRestore(Disk disk) {
        if (isRestored(disk)) {
            disk.delete(RESTORED);
        }
    }

    private void append(List<Write> writes) {
        log.append(WRITES.encode(new Writes(writes)));
        writes.forEach(write -> note(log.activeSegment(), write));
    }

    private static void replay(Write write, ArrayDeque<Entry> entries) {
        if (write instanceof Put put) {
            while (!entries.isEmpty()
                    && entries.getLast().index() != put.entry().index() - 1) {
                entries.removeLast();
            }
            entries.add(put.entry());
        } else if (write instanceof Clear) {
            entries.clear();
        }
    }

    /** A crash can leave a new snapshot beside a log that it overrules. */
    private static List<Entry> tailAfter(Snapshot snapshot, Collection<Entry> entries) {
        boolean overruled = entries.stream()
                .anyMatch(entry -> entry.index() == snapshot.index() && entry.term() != snapshot.term());
        return overruled
                ? List.of()
                : entries.stream()
                        .filter(entry -> entry.index() > snapshot.index())
                        .toList();
    }

    private void note(int segment, Write write) {
        if (write instanceof Ballot newBallot) {
            ballot = newBallot;
        } else if (write instanceof Completeness completeness) {
            complete = completeness.complete();
        } else if (write instanceof Put put) {
            highestIndexBySegment.merge(segment, put.entry().index(), Math::max);
        }
    }

    private void repairIfNeeded() {
        if (!needsRepair) {
            return;
        }
        needsRepair = false;
        startSegment();
        append(List.of(new Clear()));
        log.deleteWhile(segment -> true);
        highestIndexBySegment.clear();
        deleteCorruptSnapshot();
    }

    private synchronized void deleteCorruptSnapshot() {
        if (snapshotFile.best().check().health() == SealedFile.Health.CORRUPT) {
            snapshotFile.delete();
        }
    }

    /** Each segment begins with the ballot and the completeness, so that the ones before it can go. */
    private void startSegment() {
        log.roll();
        append(List.of(ballot, new Completeness(complete)));
    }

    private static MirroredFile snapshotFile(Disk disk) {
        return new MirroredFile(disk, RaftIdentity.FOLDER + "/snapshot", VERSION);
    }
}
