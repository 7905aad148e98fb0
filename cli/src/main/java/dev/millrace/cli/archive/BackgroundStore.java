package dev.millrace.cli.archive;

import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Makes a store's changes a few at a time, so that a backup need not wait for each sync or upload. After one has failed, every call fails. */
final class BackgroundStore implements ArchiveStore {
    private static final int AT_ONCE = 8;

    private final ArchiveStore store;
    private final Semaphore places = new Semaphore(AT_ONCE);
    private final ExecutorService threads =
            Executors.newFixedThreadPool(AT_ONCE, new DefaultThreadFactory("archive", true));
    private volatile @Nullable RuntimeException failure;

    BackgroundStore(ArchiveStore store) {
        this.store = store;
    }

    @Override
    public String place() {
        return store.place();
    }

    @Override
    public void put(String name, Bytes content) {
        begin(() -> store.put(name, content));
    }

    @Override
    public @Nullable Bytes get(String name) {
        return store.get(name);
    }

    @Override
    public Map<String, Long> list() {
        return store.list();
    }

    @Override
    public void delete(String name) {
        begin(() -> store.delete(name));
    }

    @Override
    public void flush() {
        awaitAll();
        throwIfFailed();
    }

    @Override
    public void close() {
        awaitAll();
        threads.shutdown();
        store.close();
    }

    private void begin(Runnable change) {
        throwIfFailed();
        places.acquireUninterruptibly();
        threads.execute(() -> {
            try {
                change.run();
            } catch (RuntimeException | Error e) {
                failure = e instanceof RuntimeException expected ? expected : new IllegalStateException(e);
            } finally {
                places.release();
            }
        });
    }

    private void awaitAll() {
        places.acquireUninterruptibly(AT_ONCE);
        places.release(AT_ONCE);
    }

    private void throwIfFailed() {
        RuntimeException first = failure;
        if (first != null) {
            throw first;
        }
    }
}
