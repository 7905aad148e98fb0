package dev.millrace.cli.archive;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.FileDisk;
import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An archive in a folder, which only its owner can read. Safe from any thread. */
final class FolderStore implements ArchiveStore {
    private static final String LOCK = ".lock";
    private static final String DRAFT = ".draft";
    /** The top of a volume has it. */
    private static final String LOST_AND_FOUND = "lost+found";

    private static final Set<PosixFilePermission> OWN_FOLDER = PosixFilePermissions.fromString("rwx------");
    private static final FileAttribute<?> OWN_FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private final Path given;
    private final Path root;
    private @Nullable FileChannel lock;
    /** Tells the folder that was locked from whatever is at its path while its volume is away. */
    private @Nullable Object lockKey;

    /** For reading, which changes nothing. */
    FolderStore(Path folder) {
        given = folder;
        root = folder.toAbsolutePath().normalize();
    }

    /** Keeps other backups out until it is closed or the process ends. It touches a folder with no archive only if {@code mayBegin}. */
    static FolderStore forWriting(Path folder, boolean mayBegin) {
        FolderStore store = new FolderStore(folder);
        if (!mayBegin && store.list().isEmpty()) {
            throw ArchiveStore.away(store.place());
        }
        try {
            FileDisk.createDurably(store.root);
            FileChannel lock = openOwn(store.root.resolve(LOCK));
            store.lock = lock;
            store.lockKey = store.presentLockKey();
            if (!FileDisk.tryLock(lock)) {
                store.close();
                throw new CommandFailure("another backup is writing to " + folder);
            }
            // The last backup may have died before its manifest was durable.
            FileDisk.sync(store.root);
        } catch (IOException e) {
            throw IoErrors.failed("write to", folder, e);
        }
        return store;
    }

    @Override
    public String place() {
        return given.toString();
    }

    @Override
    public void put(String name, Bytes content) {
        Path file = root.resolve(name);
        Path draft = root.resolve(name + DRAFT);
        checkStillThere();
        try {
            try (FileChannel out = create(draft)) {
                out.truncate(0);
                for (ByteBuffer rest = content.asBuffer(); rest.hasRemaining(); ) {
                    out.write(rest);
                }
                out.force(false);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.sync(folderOf(file));
        } catch (IOException e) {
            throw IoErrors.failed("write", file, e);
        }
        checkStillThere();
    }

    @Override
    public @Nullable Bytes get(String name) {
        try {
            return Bytes.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException e) {
            checkStillThere();
            return null;
        } catch (IOException e) {
            throw IoErrors.failed("read", root.resolve(name), e);
        }
    }

    @Override
    public Map<String, Long> list() {
        Map<String, Long> lengths = new TreeMap<>();
        addAll(root, lengths);
        checkStillThere();
        lengths.keySet().removeIf(name -> !name.contains("/") && (name.equals(LOCK) || name.endsWith(DRAFT)));
        return lengths;
    }

    @Override
    public void delete(String name) {
        Path file = root.resolve(name);
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw IoErrors.failed("delete", file, e);
        }
        synchronized (this) {
            // It goes only if it is empty.
            boolean unused = folderOf(file).toFile().delete();
        }
    }

    @Override
    public boolean isLocked() {
        return lock != null;
    }

    @Override
    public void close() {
        try {
            if (lock != null) {
                lock.close();
            }
        } catch (IOException e) {
            throw IoErrors.failed("unlock", root, e);
        }
    }

    /** The root may have been made by someone else. It is closed to others once it gets a manifest, which is before it gets any data. */
    private synchronized FileChannel create(Path file) throws IOException {
        FileDisk.createDurably(folderOf(file));
        if (folderOf(file).equals(root) && !Files.getPosixFilePermissions(root).equals(OWN_FOLDER) && isOwn(root)) {
            Files.setPosixFilePermissions(root, OWN_FOLDER);
        }
        return openOwn(file);
    }

    private boolean isOwn(Path folder) throws IOException {
        return Files.getOwner(folder).equals(Files.getOwner(root.resolve(LOCK)));
    }

    /** A backup that is running may delete anything meanwhile. */
    private void addAll(Path folder, Map<String, Long> lengths) {
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.toList()) {
                if (!Files.isDirectory(entry)) {
                    addFile(entry, lengths);
                } else if (!entry.endsWith(LOST_AND_FOUND) && !Files.isSymbolicLink(entry)) {
                    addAll(entry, lengths);
                }
            }
        } catch (IOException e) {
            if (!(e instanceof NoSuchFileException)) {
                throw IoErrors.failed("list", folder, e);
            }
        }
    }

    private void addFile(Path file, Map<String, Long> lengths) throws IOException {
        try {
            lengths.put(root.relativize(file).toString(), Files.size(file));
        } catch (NoSuchFileException deleted) {
            // It is not listed, as if it had gone a moment earlier.
        }
    }

    private void checkStillThere() {
        if (lockKey != null && !lockKey.equals(presentLockKey())) {
            throw ArchiveStore.away(place());
        }
    }

    private @Nullable Object presentLockKey() {
        try {
            return Files.readAttributes(root.resolve(LOCK), BasicFileAttributes.class)
                    .fileKey();
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw IoErrors.failed("read", root, e);
        }
    }

    private static FileChannel openOwn(Path file) throws IOException {
        return FileChannel.open(file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), OWN_FILE);
    }

    private static Path folderOf(Path entry) {
        return Objects.requireNonNull(entry.getParent());
    }
}
