package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/**
 * A data folder's note of where it was last used. An original cannot show by itself that its node has gone on from a copy. But the copy has
 * its note, and so can find it and mark it.
 */
final class Whereabouts {
    /** A random id, a space, and the folder's URI. */
    static final String FILE = "last-used-in";

    private Whereabouts() {}

    /** The node starts all the same if this fails, as on a full disk. */
    static void note(Path root) {
        Path note = root.resolve(FILE);
        try {
            URI here = root.toRealPath().toUri();
            String found = textOf(note);
            String former = found.substring(found.indexOf(' ') + 1);
            if (!former.equals(here.toString())) {
                if (former.startsWith("file:")) {
                    markIfOriginal(former, found, root);
                }
                // A copy by hard links shares the file.
                Files.deleteIfExists(note);
                Files.writeString(
                        note, UUID.randomUUID() + " " + here, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Whereabouts.class).warn("Could not write {}: {}", note, IoErrors.reason(e));
        }
    }

    private static void markIfOriginal(String former, String note, Path root) {
        try {
            Path original = Path.of(URI.create(former));
            if (textOf(original.resolve(FILE)).equals(note) && !Files.isSameFile(original, root)) {
                CopySigns.noteAsOutdated(original);
            }
        } catch (IOException | IllegalArgumentException e) {
            LoggerFactory.getLogger(Whereabouts.class)
                    .warn(
                            "Could not mark {} as outdated by its copy. To go back to it, copy it: {}",
                            former,
                            e.getMessage());
        }
    }

    private static String textOf(Path note) throws IOException {
        return Files.isRegularFile(note) ? Files.readString(note, StandardCharsets.ISO_8859_1) : "";
    }
}
