package dev.millrace.server.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.millrace.cluster.runtime.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** A data folder on the real file system, locked against other nodes until it is closed or the process ends. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final String LOCK_FILE = ".lock";
    private static final long LARGE_FILE_BYTES = 8 << 20;

    /** Under the usual umask, every user of the machine could read the records, with no token. */
    private static final FileAttribute<Set<PosixFilePermission>> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path root;
    private final FileChannel lock;
    private final Witnesses witnesses;
    private final Executor freeing = Pools.newPool(
            "freeing",
            1,
            failure -> Thread.getDefaultUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure));

    /** The folders that this process has synced. An earlier one may have died between a change and its sync. */
    private final Set<Path> durableFolders = new HashSet<>();

    private FileDisk(Path root, FileChannel lock) {
        this.root = root;
        this.lock = lock;
        witnesses = new Witnesses(root);
    }

    /** Creates the folder if it is missing. Fails with {@link StartFailure}. */
    public static FileDisk lock(Path folder) {
        Path root = folder.toAbsolutePath().normalize();
        try {
            createDurably(root);
            CopySigns.noteIfRenamed(root);
            FileChannel lock = FileChannel.open(root.resolve(LOCK_FILE), CREATE, WRITE);
            if (!tryLock(lock)) {
                lock.close();
                throw new StartFailure("another node is using the data folder " + root);
            }
            return new FileDisk(root, lock);
        } catch (IOException e) {
            throw new StartFailure("cannot write to the data folder " + root + ": " + IoErrors.reason(e));
        }
    }

    @Override
    public File open(String path) {
        Path file = root.resolve(path);
        try {
            Path folder = durableFolderOf(file);
            boolean isNew = !Files.exists(file);
            FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
            if (isNew) {
                sync(folder);
            }
            return new ChannelFile(file, channel, () -> witnesses.onSynced(folder));
        } catch (IOException e) {
            throw IoErrors.failed("open", file, e);
        }
    }

    @Override
    public List<String> list(String folder) {
        return namesIn(folder, false);
    }

    @Override
    public List<String> folders(String folder) {
        return namesIn(folder, true);
    }

    @Override
    public boolean isCopy(String path) {
        Path file = root.resolve(path);
        try {
            return CopySigns.wasGivenItsOldTime(file)
                    || CopySigns.hasNewTimes(folderOf(file))
                    || CopySigns.wasRenamed(root, folderOf(file));
        } catch (IOException e) {
            throw IoErrors.failed("measure", file, e);
        }
    }

    @Override
    public void markAsOriginal(String folder) {
        Path draft = root.resolve(folder).resolve(CopySigns.DRAFT);
        try {
            Path place = durableFolderOf(draft);
            witnesses.beginIn(place);
            sync(place);
        } catch (IOException e) {
            throw IoErrors.failed("write to", folderOf(draft), e);
        }
    }

    @Override
    public long bytesIn(String folder) {
        long bytes = 0;
        for (String name : list(folder)) {
            bytes += root.resolve(folder).resolve(name).toFile().length();
        }
        for (String name : folders(folder)) {
            bytes += bytesIn(folder + "/" + name);
        }
        return bytes;
    }

    @Override
    public synchronized void deleteFolder(String folder) {
        Path path = root.resolve(folder);
        durableFolders.remove(path);
        // A folder that stays does no harm.
        boolean unused = path.toFile().delete();
    }

    @Override
    public void rename(String from, String to) {
        Path source = root.resolve(from);
        Path target = root.resolve(to);
        try {
            Path targetFolder = durableFolderOf(target);
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            sync(targetFolder);
            if (!targetFolder.equals(folderOf(source))) {
                sync(folderOf(source));
            }
        } catch (IOException e) {
            throw IoErrors.failed("rename", source, e);
        }
    }

    @Override
    public void delete(String path) {
        Path file = root.resolve(path);
        try {
            if (file.toFile().length() >= LARGE_FILE_BYTES) {
                deleteLarge(file);
            } else if (Files.deleteIfExists(file)) {
                sync(folderOf(file));
            }
        } catch (IOException e) {
            throw IoErrors.failed("delete", file, e);
        }
    }

    @Override
    public long freeBytes() {
        return root.toFile().getUsableSpace();
    }

    @Override
    public long capacityBytes() {
        return root.toFile().getTotalSpace();
    }

    @Override
    public void close() throws IOException {
        witnesses.close();
        lock.close();
    }

    private List<String> namesIn(String folder, boolean ofFolders) {
        try (Stream<Path> entries = Files.list(root.resolve(folder))) {
            return entries.filter(entry -> Files.isDirectory(entry) == ofFolders)
                    .map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE) && !name.equals(Whereabouts.FILE) && !CopySigns.isOwn(name))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw IoErrors.failed("list", root.resolve(folder), e);
        }
    }

    /** Freeing its pages and blocks takes tens of milliseconds, and falls to whoever closes it last. Syncs must not wait. */
    private void deleteLarge(Path file) throws IOException {
        ChannelFile lastUse = new ChannelFile(file, FileChannel.open(file, READ), () -> {});
        Files.delete(file);
        sync(folderOf(file));
        freeing.execute(lastUse::close);
    }

    private synchronized Path durableFolderOf(Path entry) throws IOException {
        Path folder = folderOf(entry);
        if (durableFolders.add(folder)) {
            if (!folder.equals(root)) {
                durableFolderOf(folder);
                createDurably(folder);
            }
            sync(folder);
        }
        return folder;
    }

    /** With any missing parents, for its owner alone. */
    public static void createDurably(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createDurably(folderOf(folder));
            Files.createDirectories(folder, OWNER_ONLY);
            sync(folderOf(folder));
        }
    }

    private static Path folderOf(Path entry) {
        return Objects.requireNonNull(entry.getParent());
    }

    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }

    public static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }
}
