package dev.millrace.server.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Tells a data folder that was copied from one that was not. A tool either keeps the time of each file's last write or does not, and each
 * way leaves a sign. The second needs a <em>witness</em>: a small file whose name holds its own time. It lies
 * beside the files that it speaks for, so a restore of only some subfolders takes it along. Its length grows with each sync, so that no
 * tool can skip it as unchanged. That gives it the wrong time for a moment, in which its <em>twin</em> vouches for it.
 */
final class CopySigns {
    /** Not hidden, since a shell's {@code *} would leave it out of a copy. */
    private static final String WITNESS = "written-at-";

    /** Beside a witness this is its twin, under a name that the release before passes over. */
    static final String DRAFT = "witness.draft";

    private static final long TIMES_OF_A_WRITE_WITHIN_MS = 10;

    /** So that a copy which is made at once has another time, however coarse the file system's are. */
    private static final Duration BACKDATING = Duration.ofMinutes(1);

    private CopySigns() {}

    /** A write sets both of a file's times at once. {@code cp -a} and its like put back one, and cannot put back the other. */
    static boolean wasGivenItsOldTime(Path file) throws IOException {
        return file.getFileSystem().supportedFileAttributeViews().contains("unix")
                && changedAt(file) > Files.getLastModifiedTime(file).toMillis() + TIMES_OF_A_WRITE_WITHIN_MS;
    }

    /**
     * A rename changes no file's times, but it changes the folder's as {@code cp -a} would. The first new file in the folder wipes that out, so
     * a draft is left there in its place.
     */
    static void noteIfRenamed(Path root) throws IOException {
        if (wasGivenItsOldTime(root)) {
            noteAsOutdated(root);
        }
    }

    /** It counts as a copy at its next start, unless its node is running. */
    static void noteAsOutdated(Path root) throws IOException {
        FileChannel.open(root.resolve(DRAFT), CREATE, WRITE).close();
        FileDisk.sync(root);
    }

    private static long changedAt(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
    }

    /** A release that left an empty witness never forgot a rename. */
    static boolean wasRenamed(Path root, Path folder) throws IOException {
        return Files.exists(root.resolve(DRAFT))
                && witnessesIn(folder).stream()
                        .anyMatch(witness -> witness.toFile().length() > 0);
    }

    static void forgetRename(Path root) throws IOException {
        noteIfRenamed(root);
        // Deleting what is missing makes an exception inside the JDK, and this runs at each sync.
        if (root.resolve(DRAFT).toFile().exists() && Files.deleteIfExists(root.resolve(DRAFT))) {
            FileDisk.sync(root);
        }
    }

    /** As after {@code cp -r}. */
    static boolean hasNewTimes(Path folder) throws IOException {
        for (Path witness : witnessesIn(folder)) {
            if (!witness.endsWith(nameFor(witness)) && !wasBeingLengthened(witness)) {
                return true;
            }
        }
        return false;
    }

    /** As a crash leaves it. A tool that put the witness back would have put back the twin too, or left it no shorter. */
    private static boolean wasBeingLengthened(Path witness) throws IOException {
        Path twin = witness.resolveSibling(DRAFT);
        return Files.exists(twin)
                && witness.endsWith(nameFor(twin))
                && Files.size(witness) == OpenWitness.lengthAfter(Files.size(twin));
    }

    /**
     * Gives a new witness and its twin, in the order in which to lengthen them. Its name is new each time, so a tool that skips unchanged files
     * cannot skip that of an earlier start.
     */
    static List<OpenWitness> renewWitness(Path folder) throws IOException {
        long timeMs = Instant.now().minus(BACKDATING).toEpochMilli();
        Path draft = folder.resolve(DRAFT);
        // A copy by hard links shares the file.
        Files.deleteIfExists(draft);
        new OpenWitness(draft, timeMs).close();
        FileDisk.sync(draft);
        Path witness = Files.move(draft, folder.resolve(nameFor(draft)), StandardCopyOption.ATOMIC_MOVE);
        for (Path earlier : witnessesIn(folder)) {
            if (!earlier.equals(witness)) {
                Files.delete(earlier);
            }
        }
        return List.of(new OpenWitness(witness, timeMs), new OpenWitness(draft, timeMs));
    }

    static boolean isOwn(String name) {
        return name.startsWith(WITNESS) || name.equals(DRAFT);
    }

    private static String nameFor(Path file) throws IOException {
        return WITNESS + Files.getLastModifiedTime(file).to(TimeUnit.SECONDS);
    }

    private static List<Path> witnessesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith(WITNESS))
                    .toList();
        }
    }
}
