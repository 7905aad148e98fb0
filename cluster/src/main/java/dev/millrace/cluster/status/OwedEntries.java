package dev.millrace.cluster.status;

import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission.Unconfirmed;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The audit entries that this node owes for words which it gave to Raft directly. Such a word can act with no leader to record it, so its
 * entry is on this disk first, and stays there until the log has the word or the entry.
 */
final class OwedEntries {
    private static final int FORMAT = 1;

    record Saved(List<Unconfirmed> entries) {}

    private final Loop loop;
    private final Ticks ticks;
    private final DiskAccount account;
    private final SealedFile file;
    private final WorkQueue disk;

    /** Only the disk's queue touches it. */
    private final List<Unconfirmed> owed = new ArrayList<>();

    OwedEntries(Environment environment, Ticks ticks) {
        loop = environment.loop();
        this.ticks = ticks;
        account = environment.diskAccount();
        file = new SealedFile(environment.disk(), "audit-owed", FORMAT);
        disk = environment.newIoQueue();
        disk.submit(this::load, earlier -> earlier.forEach(this::send));
    }

    /** If the disk takes too long, nothing is owed, and the word must not be given. */
    void owe(Unconfirmed entry, Runnable then, Runnable tooLate) {
        change(() -> owed.add(entry), then, () -> {
            settle(entry, () -> {});
            tooLate.run();
        });
    }

    void settle(Unconfirmed entry, Runnable then) {
        change(() -> owed.remove(entry), then, then);
    }

    /** Sends the entry until a leader takes it. */
    void send(Unconfirmed entry) {
        ticks.submit(entry, outcome -> {
            if (outcome instanceof Outcome.Unknown) {
                send(entry);
            } else {
                settle(entry, () -> {});
            }
        });
    }

    private List<Unconfirmed> load() {
        Bytes bytes = file.readIfIntact();
        if (bytes != null) {
            owed.addAll(Codec.of(Saved.class).decode(bytes).entries());
        }
        return List.copyOf(owed);
    }

    /** With no room at all the entry is kept in memory alone, since the word may be what frees the disk. */
    private void change(Runnable change, Runnable then, Runnable tooLate) {
        AtomicBoolean isAnswered = new AtomicBoolean();
        Consumer<Runnable> first = answer -> {
            if (!isAnswered.getAndSet(true)) {
                answer.run();
            }
        };
        loop.schedule(Ticks.SUBMIT_WITHIN_MS, () -> first.accept(tooLate));
        boolean hasRoom = account.hasRoom(DiskUse.SMALL_SAVES, 0);
        disk.run(
                () -> {
                    change.run();
                    if (owed.isEmpty()) {
                        file.delete();
                    } else if (hasRoom) {
                        file.write(Codec.of(Saved.class).encode(new Saved(owed)));
                    }
                },
                () -> first.accept(then));
    }
}
