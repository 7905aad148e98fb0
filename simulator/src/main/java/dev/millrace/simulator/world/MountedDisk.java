package dev.millrace.simulator.world;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import java.io.File;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link FakeDisk} as one start of a node sees it. An open file survives being renamed or deleted, as on Linux. */
final class MountedDisk implements Disk {
    private final FakeDisk disk;
    private final NodeProcess process;

    MountedDisk(FakeDisk disk, NodeProcess process) {
        this.disk = disk;
        this.process = process;
    }

    @Override
    public File open(String path) {
        if (!disk.files().containsKey(path)) {
            beginWrite(disk.syncNanos());
        }
        return new OpenFile(path, disk.files().computeIfAbsent(path, missing -> new FakeFile()));
    }

    @Override
    public List<String> list(String folder) {
        String prefix = folder.isEmpty() ? "" : folder + "/";
        return disk.paths().stream()
                .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) < 0)
                .map(path -> path.substring(prefix.length()))
                .toList();
    }

    @Override
    public List<String> folders(String folder) {
        String prefix = folder + "/";
        return disk.paths().stream()
                .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) > 0)
                .map(path -> path.substring(prefix.length(), path.indexOf('/', prefix.length())))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public long bytesIn(String folder) {
        return disk.files().entrySet().stream()
                .filter(file -> file.getKey().startsWith(folder + "/"))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }

    /** A fake folder is only the start of its files' paths. */
    @Override
    public void deleteFolder(String folder) {}

    @Override
    public void rename(String from, String to) {
        beginWrite(disk.syncNanos());
        disk.files().put(to, Objects.requireNonNull(disk.files().remove(from), from));
    }

    @Override
    public void delete(String path) {
        beginWrite(disk.syncNanos());
        disk.files().remove(path);
    }

    @Override
    public boolean isCopy(String path) {
        return Objects.requireNonNull(disk.files().get(path), path).isCopy;
    }

    /** Here each file shows by itself that it is a copy. */
    @Override
    public void markAsOriginal(String folder) {}

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    private void beginWrite(long meanNanos) {
        process.beginDiskWrite();
        process.spend(meanNanos);
        disk.checkWorking();
    }

    private final class OpenFile implements File {
        private final String path;
        private @Nullable FakeFile file;

        OpenFile(String path, FakeFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            return file().size();
        }

        @Override
        public void append(Bytes... parts) {
            beginWrite(disk.callNanos());
            for (Bytes part : parts) {
                process.spend(disk.appendNanos(part));
                disk.append(file(), part);
            }
        }

        @Override
        public byte[] read(long position, int length) {
            process.spend(disk.callNanos());
            if (file().unreadable) {
                throw new FakeDisk.Failure("Input/output error");
            }
            return file().read(position, length);
        }

        @Override
        public void truncate(long size) {
            beginWrite(disk.callNanos());
            file().truncate(size);
        }

        @Override
        public void sync() {
            try {
                beginWrite(disk.syncNanos());
            } catch (FakeDisk.Failure failure) {
                file().failSync();
                throw failure;
            }
            disk.sync(file());
        }

        @Override
        public void syncAfresh(long position) {
            file().rewriteFrom(position);
            sync();
        }

        @Override
        public void close() {
            file = null;
        }

        private FakeFile file() {
            return Objects.requireNonNull(file, () -> path + " was used after it was closed");
        }
    }
}
