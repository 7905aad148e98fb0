package dev.millrace.cli.client;

import com.fasterxml.jackson.core.JsonGenerator;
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
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each query's printing has got to, as one JSON object of names and window positions. The rest of the cursors is under the empty
 * name, with the length of the output while a run prints to a file. Thread-safe.
 */
final class CursorFile {
    private static final String REST = "";

    private final Path path;
    private final Map<String, Long> positions = new TreeMap<>();
    private final Map<String, Long> noticesAfter = new TreeMap<>();
    private final Map<String, Long> lives = new TreeMap<>();
    private final Map<String, Long> witnesses = new TreeMap<>();

    /** By name, the {@code ends_at} of a query that is not known to have a successor. */
    private final Map<String, Long> ends = new TreeMap<>();

    private @Nullable OutputFile output;

    /** Of the output, when it had just what the positions count. */
    private long length;

    private long syncedLength;
    private boolean changed;

    /**
     * A file that does not exist has no positions. If the last run was killed while it printed to this output, they are moved past what it
     * printed of these queries.
     */
    CursorFile(Path path, @Nullable OutputFile output, List<String> queries) throws IOException {
        this.path = path;
        this.output = output;
        Map<?, ?> rest = Files.exists(path) ? load() : Map.of();
        checkSpellings(queries);
        if (output != null
                && output.identity().equals(rest.get("output"))
                && rest.get("length") instanceof Long saved
                && saved < output.length()) {
            output.readBack(saved, Set.copyOf(queries), this::advance);
        }
        length = output == null ? 0 : output.length();
        // Finds out, before anything is printed, whether it can be written.
        changed = true;
        save();
    }

    private Map<?, ?> load() throws IOException {
        try {
            Map<String, Object> fields = Json.parseObject(Bytes.of(Files.readAllBytes(path)));
            Map<?, ?> rest = fields.remove(REST) instanceof Map<?, ?> found ? found : Map.of();
            readTimes(fields, positions);
            readTimes(rest.get("notices_after"), noticesAfter);
            readTimes(rest.get("lives"), lives);
            readTimes(rest.get("witnesses"), witnesses);
            readTimes(rest.get("ends"), ends);
            return rest;
        } catch (MillraceException e) {
            throw new CommandFailure(path + " is not a cursor file");
        }
    }

    private static void readTimes(@Nullable Object object, Map<String, Long> times) {
        if (object instanceof Map<?, ?> fields) {
            fields.keySet().forEach(name -> times.put((String) name, Json.field(fields, (String) name, Long.class)));
        }
    }

    /** Names that differ only in case may be one query or two, so a position can be neither taken for the other's nor passed over. */
    private void checkSpellings(List<String> queries) {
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
        return Optional.ofNullable(positions.get(query))
                .map(after -> new Cursor(
                        query,
                        OptionalLong.of(after),
                        false,
                        timeOf(query, noticesAfter),
                        timeOf(query, lives),
                        timeOf(query, witnesses)));
    }

    private static OptionalLong timeOf(String query, Map<String, Long> times) {
        Long time = times.get(query);
        return time == null ? OptionalLong.empty() : OptionalLong.of(time);
    }

    /** Call it once a whole window or notice is out. */
    synchronized void onPrinted(String query, long position, boolean isNotice) {
        raise(isNotice ? noticesAfter : positions, query, position);
        length = output == null ? 0 : output.length();
    }

    private void advance(PrintedLine line) {
        raise(line.isNotice() ? noticesAfter : positions, line.query(), line.position());
    }

    /** All that the cursor has passed must have been printed. */
    synchronized void advance(Cursor cursor) {
        cursor.after().ifPresent(after -> raise(positions, cursor.query(), after));
        cursor.noticesAfter().ifPresent(at -> raise(noticesAfter, cursor.query(), at));
        cursor.witness().ifPresent(witness -> raise(witnesses, cursor.query(), witness));
    }

    synchronized void setLife(String query, long startsAt) {
        lives.put(query, startsAt);
        ends.remove(query);
        changed = true;
    }

    synchronized void onEnded(String query, long endsAt) {
        raise(ends, query, endsAt);
    }

    synchronized Set<String> ended() {
        return Set.copyOf(ends.keySet());
    }

    private void raise(Map<String, Long> times, String query, long time) {
        Long before = times.get(query);
        if (before == null || before < time) {
            times.put(query, time);
            changed = true;
        }
    }

    /** Nothing more will be printed, so whatever the output gains from now on is not this run's. */
    synchronized void leaveOutput() {
        if (output != null) {
            output.sync();
            output = null;
            changed = true;
        }
    }

    /** A crash leaves the old file or the new, and neither counts a line that the output lost. */
    synchronized void save() {
        if (!changed) {
            return;
        }
        OutputFile printed = output;
        if (printed != null && syncedLength != length) {
            printed.sync();
            syncedLength = length;
        }
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        String text = JsonText.of(json -> {
            json.writeStartObject();
            writeTimes(positions, json);
            json.writeObjectFieldStart(REST);
            writeTimes("notices_after", noticesAfter, json);
            writeTimes("lives", lives, json);
            writeTimes("witnesses", witnesses, json);
            if (!ends.isEmpty()) {
                writeTimes("ends", ends, json);
            }
            if (printed != null) {
                json.writeStringField("output", printed.identity());
                json.writeNumberField("length", length);
            }
            json.writeEndObject();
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

    private static void writeTimes(String field, Map<String, Long> times, JsonGenerator json) throws IOException {
        json.writeObjectFieldStart(field);
        writeTimes(times, json);
        json.writeEndObject();
    }

    private static void writeTimes(Map<String, Long> times, JsonGenerator json) throws IOException {
        for (Map.Entry<String, Long> time : times.entrySet()) {
            json.writeNumberField(time.getKey(), time.getValue());
        }
    }
}
