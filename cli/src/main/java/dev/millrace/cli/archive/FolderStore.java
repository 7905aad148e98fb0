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

    /** For reading, which changes nothing. */
    FolderStore(Path folder) {
        given = folder;
        root = folder.toAbsolutePath().normalize();
    }

    /** Creates the folder if it is missing, and keeps other backups out until it is closed or the process ends. */
    static FolderStore forWriting(Path folder) {
        FolderStore store = new FolderStore(folder);
        try {
            FileDisk.createDurably(store.root);
            FileChannel lock = openOwn(store.root.resolve(LOCK));
            store.lock = lock;
            if (!FileDisk.tryLock(lock)) {
                store.close();
                throw new CommandFailure("another backup is writing to " + folder);
            }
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
    }

    @Override
    public @Nullable Bytes get(String name) {
        try {
            return Bytes.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw IoErrors.failed("read", root.resolve(name), e);
        }
    }

    @Override
    public Map<String, Long> list() {
        Map<String, Long> lengths = new TreeMap<>();
        addAll(root, lengths);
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
                    lengths.put(
                            root.relativize(entry).toString(), entry.toFile().length());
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

    private static FileChannel openOwn(Path file) throws IOException {
        return FileChannel.open(file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), OWN_FILE);
    }

    private static Path folderOf(Path entry) {
        return Objects.requireNonNull(entry.getParent());
    }
}
