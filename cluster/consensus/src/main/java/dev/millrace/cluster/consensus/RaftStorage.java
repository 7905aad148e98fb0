package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.SlowSyncs;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The library's store, made asynchronous. The library takes a write to be durable when it returns, which would block
 * the loop. Here writes are synced in batches on an I/O queue, and whatever relies on them waits in {@link #afterSync}.
 */
final class RaftStorage implements RaftStore {
    /** Each end may wait for a sync in progress, and then for its own. */
    private static final int SYNCS_PER_ROUND_TRIP = 4;

    private static final long MAX_ALLOWED_SYNC_MS = 2_000;

    private static final int MOST_WAITING_FOR_SNAPSHOT = 16;
    private static final long ROOM_RETRY_MS = 5000;

    private final Loop loop;
    private final Clock clock;
    private final SlowSyncs slowSyncs;
    private final RaftFiles files;
    private final WorkQueue logQueue;
    private final WorkQueue snapshotQueue;
    private final Consumer<Entry> onAppend;
    private final ArrayDeque<Batch> unsynced = new ArrayDeque<>();
    private final AtomicReference<@Nullable LoadedSnapshot> unsaved = new AtomicReference<>();
    private long lastSyncMs;
    private long syncBeganAtMs;
    private boolean complete;
    private boolean restored;
    private boolean completeOnDisk;
    private boolean awaitsRoom;
    private boolean closed;

    /** A snapshot from the leader, if any, is saved before the writes. */
    private static final class Batch {
        final @Nullable LoadedSnapshot installed;
        final List<RaftFiles.Write> writes = new ArrayList<>();
        final List<Runnable> waiting = new ArrayList<>();
        boolean sealed;

        Batch(@Nullable LoadedSnapshot installed) {
            this.installed = installed;
        }
    }

    RaftStorage(
            Environment environment,
            WorkQueue logQueue,
            RaftFiles files,
            RaftFiles.Contents stored,
            Consumer<Entry> onAppend) {
        complete = stored.complete();
        restored = stored.restored();
        completeOnDisk = complete && !restored;
        loop = environment.loop();
        clock = environment.clock();
        slowSyncs = environment.diskAccount().slowSyncs();
        snapshotQueue = environment.newIoQueue();
        this.logQueue = logQueue;
        this.files = files;
        this.onAppend = onAppend;
    }

    /** Runs the task once everything written so far is durable, which may be at once. */
    void afterSync(Runnable task) {
        if (unsynced.isEmpty()) {
            task.run();
        } else {
            unsynced.getLast().waiting.add(task);
        }
    }

    /** Call once everything that this seat may have acknowledged has been written. */
    void markComplete() {
        if (!complete || restored) {
            complete = true;
            restored = false;
            write(new RaftFiles.Completeness(true));
            afterSync(() -> completeOnDisk = true);
        }
    }

    /** Enough for a vote, which waits for the sync. */
    boolean isComplete() {
        return complete;
    }

    /** Whether the log came from a copy, which may have been old. */
    boolean isRestored() {
        return restored;
    }

    boolean isCompleteOnDisk() {
        return completeOnDisk;
    }

    /** What a timeout should add for the syncs in a request and its reply, if other disks are as slow as this one. */
    long syncAllowanceMs() {
        return SYNCS_PER_ROUND_TRIP * lastSyncMs;
    }

    /** The same for a leader, which loses little by waiting. It counts the sync under way, since the first slow one has yet to be timed. */
    long leadersAllowanceMs() {
        long underWayMs = unsynced.isEmpty() || !unsynced.element().sealed ? 0 : clock.steadyMs() - syncBeganAtMs;
        return Math.max(
                slowSyncs.allowanceMs(clock.steadyMs()),
                SYNCS_PER_ROUND_TRIP * Math.max(lastSyncMs, Math.min(underWayMs, MAX_ALLOWED_SYNC_MS)));
    }

    /** Saves this voter's own snapshot beside the log's writes, and then trims the log. One that has been overtaken is skipped. */
    void saveSnapshot(LoadedSnapshot snapshot) {
        unsaved.set(snapshot);
        saveNewest();
    }

    /** One that finds no room is kept, and tried again. */
    private void saveNewest() {
        snapshotQueue.<@Nullable Long>submit(
                () -> {
                    LoadedSnapshot newest = unsaved.getAndSet(null);
                    if (newest == null) {
                        return null;
                    }
                    long savedIndex = files.saveSnapshot(newest, false);
                    if (savedIndex < newest.head().index()) {
                        unsaved.compareAndSet(null, newest);
                        return null;
                    }
                    return newest.head().index();
                },
                savedIndex -> {
                    if (savedIndex != null) {
                        trim(savedIndex);
                    } else if (!closed && unsaved.get() != null && !awaitsRoom) {
                        awaitsRoom = true;
                        loop.schedule(ROOM_RETRY_MS, () -> {
                            awaitsRoom = false;
                            saveNewest();
                        });
                    }
                });
    }

    /** The pieces go unchecked, so the files are scrubbed after the last, in case the asker has to try again. */
    void serveSnapshot(SnapshotFetcher.SnapshotRequest request, Consumer<Piece> then) {
        if (snapshotQueue.size() > MOST_WAITING_FOR_SNAPSHOT) {
            return;
        }
        snapshotQueue.submit(() -> files.snapshotPiece(request), piece -> {
            then.accept(piece);
            if (piece.isNone() || request.wanted().offset() + piece.bytes().length() == piece.wholeBytes()) {
                scrubSnapshot(check -> {});
            }
        });
    }

    void scrubSnapshot(Consumer<SealedFile.Check> then) {
        snapshotQueue.submit(files::scrubSnapshot, then);
    }

    /** Unsynced writes are dropped, and nothing that waits for them runs. */
    void close() {
        closed = true;
        logQueue.post(files::close);
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        write(new RaftFiles.Ballot(state.getTerm(), (Seat) state.getVotedFor()));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry logEntry : entries) {
            Entry entry = RaftModels.entry(logEntry);
            write(new RaftFiles.Put(entry));
            onAppend.accept(entry);
        }
    }

    /** A chunk from the leader holds a {@link LoadedSnapshot}. This voter's own go through {@link #saveSnapshot}. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        if (chunk.getOperation() instanceof LoadedSnapshot installed) {
            begin(new Batch(installed.copy()));
            write(new RaftFiles.Clear());
        }
    }

    /** The entry or snapshot that comes next overrules these entries on disk. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    /** The log is trimmed only when the snapshot is durable. */
    @Override
    public void truncateLogEntriesUntil(long index) {}

    /** A snapshot is one chunk, so none is ever left half collected. */
    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    /** The identity holds the seat. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** The identity holds the founders. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    /** Every write is synced as soon as the disk is free. */
    @Override
    public void flush() {}

    private void write(RaftFiles.Write write) {
        if (unsynced.isEmpty() || unsynced.getLast().sealed) {
            begin(new Batch(null));
        }
        unsynced.getLast().writes.add(write);
    }

    private void begin(Batch batch) {
        if (unsynced.isEmpty()) {
            loop.execute(this::syncFirst);
        }
        unsynced.add(batch);
    }

    private void syncFirst() {
        if (closed) {
            return;
        }
        Batch batch = unsynced.element();
        batch.sealed = true;
        syncBeganAtMs = clock.steadyMs();
        logQueue.submit(
                () -> {
                    if (batch.installed != null) {
                        files.saveSnapshot(batch.installed, true);
                    }
                    long startMs = clock.steadyMs();
                    files.write(batch.writes);
                    return clock.steadyMs() - startMs;
                },
                this::onSynced);
    }

    private void onSynced(long tookMs) {
        if (closed) {
            return;
        }
        lastSyncMs = Math.min(tookMs, MAX_ALLOWED_SYNC_MS);
        slowSyncs.onSynced(tookMs, clock.steadyMs());
        Batch batch = unsynced.remove();
        if (!unsynced.isEmpty()) {
            syncFirst();
        }
        batch.waiting.forEach(Runnable::run);
    }

    private void trim(long coveredIndex) {
        if (!closed) {
            logQueue.post(() -> files.trim(coveredIndex));
        }
    }
}
