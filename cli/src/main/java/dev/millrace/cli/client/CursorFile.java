package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.output.JsonText;
import dev.millrace.client.Cursor;
import dev.millrace.client.transport.Json;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Where each query's printing has got to, as one JSON object of names and positions. Thread-safe. */
final class CursorFile {
    private final Path path;
    private final Map<String, Long> positions = new TreeMap<>();
    private boolean changed;

    /** A file that does not exist has no positions. */
    CursorFile(Path path) throws IOException {
        this.path = path;
        if (Files.exists(path)) {
            try {
                Map<String, Object> fields = Json.parseObject(Bytes.of(Files.readAllBytes(path)));
                fields.keySet().forEach(query -> positions.put(query, Json.field(fields, query, Long.class)));
            } catch (MillraceException e) {
                throw new CommandFailure(path + " is not a cursor file");
            }
        }
        // Finds out, before anything is printed, whether it can be written.
        changed = true;
        save();
    }

    /** Names that differ only in case may be one query or two, so a position can be neither taken for the other's nor passed over. */
    synchronized void checkSpellings(List<String> queries) {
        Map<String, String> others = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> asked = Set.copyOf(queries);
        positions.keySet().stream().filter(name -> !asked.contains(name)).forEach(name -> others.put(name, name));
        for (String query : queries) {
            if (!positions.containsKey(query) && others.containsKey(query)) {
                throw new CommandFailure(path + " has a position for " + others.get(query) + ", and none for " + query
                        + ". Spell it as before, or if it is another query, use another file");
            }
        }
    }

    synchronized Optional<Cursor> cursorOf(String query) {
        return Optional.ofNullable(positions.get(query)).map(after -> Cursor.after(query, after));
    }

    synchronized void advance(String query, long position) {
        Long before = positions.get(query);
        if (before == null || before < position) {
            positions.put(query, position);
            changed = true;
        }
    }

    /** A crash leaves the old file or the new. */
    synchronized void save() {
        if (!changed) {
            return;
        }
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        String text = JsonText.of(json -> {
            json.writeStartObject();
            for (Map.Entry<String, Long> position : positions.entrySet()) {
                json.writeNumberField(position.getKey(), position.getValue());
            }
            json.writeEndObject();
        });
        try {
            Files.writeString(
                    draft,
                    text + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new CommandFailure(
                    "cannot write the cursor file " + path + ": " + e.getClass().getSimpleName());
        }
        changed = false;
    }
}
