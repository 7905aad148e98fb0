package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source under which the cluster keeps a file's position. That is named for the file's opening text, unless the user names it.
 *
 * <p>While the file is unfinished, two pointers lead to it: one for its opening as it now is, which survives a move, and one for its
 * path, which survives any change of the text. Neither depends on how it is read. A pointer is a source whose position is a source's name.
 */
final class FileSource {
    private static final String NAMED = "file-named-";

    private final Delivery delivery;
    private final @Nullable String name;
    private final UUID opening;
    private final String byPath;
    private final Map<String, String> pointers = new LinkedHashMap<>();

    FileSource(Delivery delivery, Path file, @Nullable String name) throws IOException {
        this.delivery = delivery;
        this.name = name;
        opening = UUID.nameUUIDFromBytes(RecordFile.openingOf(file));
        byPath =
                "file-at-" + UUID.nameUUIDFromBytes(file.toRealPath().toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Whether its position stays once the file has all been sent. */
    static boolean isNamed(String source) {
        return source.startsWith(NAMED);
    }

    /** With {@code restarts}, the user says that this is not a file that the pointers lead to. */
    String find(RecordFile.Part<?> first, boolean restarts) {
        String own = "file-opening-" + opening;
        List<String> candidates = new ArrayList<>(List.of(own, OldFiles.sourceOf(first)));
        for (String pointer : List.of("file-like-" + opening, byPath)) {
            pointers.put(pointer, delivery.position(pointer));
        }
        pointers.values().stream()
                .filter(source -> !source.isEmpty() && !restarts)
                .forEach(candidates::add);
        String found = candidates.stream().filter(this::hasRows).findFirst().orElse(name == null ? own : NAMED + name);
        if (name != null && !isNamed(found) && !restarts) {
            throw new CommandFailure("this file, or one at its path, was begun without --producer-id. Nothing was sent."
                    + " Finish it without, or give --restart to send it all, beside the records that were accepted");
        }
        String source = name == null ? found : NAMED + name;
        if (!restarts && !hasRows(source)) {
            new OldFiles(delivery).checkNoneIsUnfinished();
        }
        pointers.replaceAll((pointer, before) -> {
            delivery.tryToMove(pointer, before, source);
            return source;
        });
        return source;
    }

    /** A position before the first row is taken away, so that a first part that is still under way will be refused. */
    private boolean hasRows(String source) {
        while (true) {
            String position = delivery.position(source);
            if (FilePosition.parse(position).count() > 0) {
                return true;
            } else if (position.isEmpty() || delivery.tryToMove(source, position, "")) {
                return false;
            }
        }
    }

    /** To be called once the file has all been sent. */
    void forgetPointers() {
        pointers.forEach((pointer, source) -> delivery.tryToMove(pointer, source, ""));
    }
}
