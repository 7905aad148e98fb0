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
import java.util.Map;
import java.util.Optional;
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
