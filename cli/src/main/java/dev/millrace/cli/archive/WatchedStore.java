package dev.millrace.cli.archive;

import dev.millrace.cli.security.Watchdog;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fails a call that a folder's volume does not answer. That call may still take effect, so the process must then end. */
final class WatchedStore implements ArchiveStore {
    private final String place;
    private final long patienceMs;
    private final ArchiveStore store;
    private volatile @Nullable UncheckedIOException frozen;

    WatchedStore(String place, long patienceMs, Supplier<ArchiveStore> opening) {
        this.place = place;
        this.patienceMs = patienceMs;
        store = watch(opening);
    }

    @Override
    public String place() {
        return place;
    }

    @Override
    public void put(String name, Bytes content) {
        run(() -> store.put(name, content));
    }

    @Override
    public @Nullable Bytes get(String name) {
        return watch(() -> store.get(name));
    }

    @Override
    public Map<String, Long> list() {
        return watch(store::list);
    }

    @Override
    public void delete(String name) {
        run(() -> store.delete(name));
    }

    @Override
    public boolean isLocked() {
        return store.isLocked();
    }

    @Override
    public void flush() {
        run(store::flush);
    }

    /** A frozen folder stays locked until the process has ended. */
    @Override
    public void close() {
        if (frozen == null) {
            run(store::close);
        }
    }

    private void run(Runnable call) {
        watch(() -> {
            call.run();
            return true;
        });
    }

    private <T extends @Nullable Object> T watch(Supplier<T> call) {
        UncheckedIOException failure = frozen;
        if (failure == null) {
            try {
                return Watchdog.await(patienceMs, onProgress -> call.get(), () -> {});
            } catch (IOException still) {
                failure = new UncheckedIOException(place + " does not answer: " + still.getMessage(), still);
                frozen = failure;
            }
        }
        throw failure;
    }
}
