package dev.millrace.cli.archive;

import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes a store's changes a few at a time, so that a backup need not wait for each sync or upload. After one has failed, every call fails. */
final class BackgroundStore implements ArchiveStore {
    private final ArchiveStore store;
    private final Workers workers = new Workers();

    BackgroundStore(ArchiveStore store) {
        this.store = store;
    }

    @Override
    public String place() {
        return store.place();
    }

    @Override
    public void put(String name, Bytes content) {
        workers.begin(() -> store.put(name, content));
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
        workers.begin(() -> store.delete(name));
    }

    @Override
    public boolean isLocked() {
        return store.isLocked();
    }

    @Override
    public void flush() {
        workers.finish();
    }

    @Override
    public void close() {
        workers.close();
        store.close();
    }
}
