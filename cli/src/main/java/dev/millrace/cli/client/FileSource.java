package dev.millrace.cli.client;

import dev.millrace.cli.input.RecordFile;
import dev.millrace.records.Condition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Finds the source under which the cluster keeps a file's position. */
sealed interface FileSource permits FileSource.Named, FileSource.Unnamed {
    /** With {@code restarts}, the user says that this is not the file that was last at its path. */
    String find(Delivery delivery, RecordFile.Part<?> first, boolean restarts);

    /** Whether the file is new again once it has all been sent. */
    boolean isForgotten();

    /** To be called once its position is empty again. */
    default void forget(Delivery delivery) {}

    /** The file is known by this name for as long as the stream lasts. */
    record Named(String name) implements FileSource {
        @Override
        public String find(Delivery delivery, RecordFile.Part<?> first, boolean restarts) {
            return "file-named-" + name;
        }

        @Override
        public boolean isForgotten() {
            return false;
        }
    }

    /**
     * The file is known by its opening text, which survives a move, and by its path, which survives any change of the text. Neither
     * depends on how it is read. The position of the path's source is the name of the other.
     */
    final class Unnamed implements FileSource {
        private final String byOpening;
        private final String byPath;
        private @Nullable String pointedAt;

        Unnamed(Path file) throws IOException {
            byOpening = "file-opening-" + UUID.nameUUIDFromBytes(RecordFile.openingOf(file));
            byPath = "file-at-"
                    + UUID.nameUUIDFromBytes(file.toRealPath().toString().getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public String find(Delivery delivery, RecordFile.Part<?> first, boolean restarts) {
            String byFirstPart = "file-" + FilePosition.NO_PARTS.after(first).text() + "-" + first.rowCount();
            List<String> candidates = new ArrayList<>(List.of(byOpening, byFirstPart));
            String lastAtPath = delivery.position(byPath);
            if (!lastAtPath.isEmpty() && !restarts) {
                candidates.add(lastAtPath);
            }
            String found = candidates.stream()
                    .filter(source -> !delivery.position(source).isEmpty())
                    .findFirst()
                    .orElse(byOpening);
            if (!found.equals(lastAtPath)) {
                delivery.move(new Condition.Move(byPath, lastAtPath, found));
            }
            pointedAt = found;
            return found;
        }

        @Override
        public boolean isForgotten() {
            return true;
        }

        @Override
        public void forget(Delivery delivery) {
            if (pointedAt != null && pointedAt.equals(delivery.position(byPath))) {
                delivery.move(new Condition.Move(byPath, pointedAt, ""));
            }
        }
    }
}
