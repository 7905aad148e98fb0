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
 * way leaves a sign. The second needs a <em>witness</em>: an empty file whose name holds its own time. It lies
 * beside the files that it speaks for, so a restore of only some subfolders takes it along.
 */
final class CopySigns {
    /** Not hidden, since a shell's {@code *} would leave it out of a copy. */
    private static final String WITNESS = "written-at-";

    static final String DRAFT = "witness.draft";
    private static final long TIMES_OF_A_WRITE_WITHIN_MS = 10;

    /** So that a copy which is made at once has another time, however coarse the file system's are. */
    private static final Duration BACKDATING = Duration.ofMinutes(1);

    private CopySigns() {}

    /** A write sets both of a file's times at once. {@code cp -a} and its like put back one, and cannot put back the other. */
    static boolean wasGivenItsOldTime(Path file) throws IOException {
        return file.getFileSystem().supportedFileAttributeViews().contains("unix")
                && ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis()
                        > Files.getLastModifiedTime(file).toMillis() + TIMES_OF_A_WRITE_WITHIN_MS;
    }

    /** As after {@code cp -r}. */
    static boolean hasNewTimes(Path folder) throws IOException {
        for (Path witness : witnessesIn(folder)) {
            if (!witness.endsWith(nameFor(witness))) {
                return true;
            }
        }
        return false;
    }

    /** Its name is new each time, so a tool that skips unchanged files cannot skip that of an earlier start. */
    static void renewWitness(Path folder) throws IOException {
        Path draft = folder.resolve(DRAFT);
        try (FileChannel file = FileChannel.open(draft, CREATE, WRITE)) {
            Files.setLastModifiedTime(draft, FileTime.from(Instant.now().minus(BACKDATING)));
            file.force(true);
        }
        Path witness = Files.move(draft, folder.resolve(nameFor(draft)), StandardCopyOption.ATOMIC_MOVE);
        for (Path earlier : witnessesIn(folder)) {
            if (!earlier.equals(witness)) {
                Files.delete(earlier);
            }
        }
    }

    /** A crash may leave the draft. */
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
