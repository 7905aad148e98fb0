package dev.millrace.server.runtime;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/**
 * A data folder's note of where it and its copies have been used. A folder cannot show by itself that its node has gone on in another. But
 * that other has the note too, and so can find it and mark it.
 *
 * @param id random, and the same in all copies
 * @param fileKey tells the very folder that wrote the note, under any name
 * @param places their URIs
 */
record Whereabouts(String id, String fileKey, Set<String> places) {
    /** A line for the id, the key and each place. */
    static final String FILE = "last-used-in";

    /** Marks all the others that are within reach as outdated. The node starts all the same if this fails, as on a full disk. */
    static void beginIn(Path folder) {
        try {
            Path root = folder.toRealPath();
            String key = keyOf(root);
            Whereabouts found = readIn(root)
                    .orElseGet(() -> new Whereabouts(UUID.randomUUID().toString(), key, Set.of()));
            Set<String> places = new TreeSet<>(found.places);
            places.add(root.toUri().toString());
            if (!found.fileKey.equals(key)) {
                places.addAll(found.originalsBeside(root));
            }
            places.forEach(place -> found.markAsOutdated(place, root, places));
            new Whereabouts(found.id, key, places).writeIn(root);
        } catch (IOException | InvalidPathException e) {
            LoggerFactory.getLogger(Whereabouts.class)
                    .warn("Could not write {}: {}", folder.resolve(FILE), e.getMessage());
        }
    }

    /** Where the original is, if it or a folder above it was only given another name. */
    private List<String> originalsBeside(Path root) throws IOException {
        List<String> found = new ArrayList<>();
        for (Path step = root; step.getParent() != null; step = step.getParent()) {
            for (File other :
                    Objects.requireNonNullElse(step.getParent().toFile().listFiles(), new File[0])) {
                // Unlike a Path, a File takes any name.
                File candidate = new File(other, step.relativize(root).toString());
                if (new File(candidate, FILE).isFile()
                        && keyOf(candidate.toPath()).equals(fileKey)) {
                    found.add(candidate.toPath().toUri().toString());
                }
            }
        }
        return found;
    }

    private void markAsOutdated(String place, Path root, Set<String> known) {
        try {
            Path other = Path.of(URI.create(place));
            Whereabouts there = readIn(other).orElse(null);
            if (there != null && there.id.equals(id) && !Files.isSameFile(other, root)) {
                CopySigns.noteAsOutdated(other);
                Set<String> all = new TreeSet<>(known);
                all.addAll(there.places);
                new Whereabouts(id, there.fileKey, all).writeIn(other);
            }
        } catch (IOException | IllegalArgumentException e) {
            LoggerFactory.getLogger(Whereabouts.class)
                    .warn(
                            "Could not mark {} as outdated by its copy. To go back to it, copy it: {}",
                            place,
                            e.getMessage());
        }
    }

    private static Optional<Whereabouts> readIn(Path root) throws IOException {
        Path note = root.resolve(FILE);
        List<String> lines =
                Files.isRegularFile(note) ? Files.readAllLines(note, StandardCharsets.ISO_8859_1) : List.of();
        return lines.size() < 2
                ? Optional.empty()
                : Optional.of(
                        new Whereabouts(lines.get(0), lines.get(1), new TreeSet<>(lines.subList(2, lines.size()))));
    }

    private void writeIn(Path root) throws IOException {
        if (!readIn(root).equals(Optional.of(this))) {
            List<String> lines = new ArrayList<>(List.of(id, fileKey));
            lines.addAll(places);
            // A copy by hard links shares the file.
            Files.deleteIfExists(root.resolve(FILE));
            Files.write(
                    root.resolve(FILE),
                    lines,
                    StandardCharsets.ISO_8859_1,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.SYNC);
        }
    }

    private static String keyOf(Path root) throws IOException {
        return String.valueOf(
                Files.readAttributes(root, BasicFileAttributes.class).fileKey());
    }
}
