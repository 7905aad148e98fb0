package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The files that a release before 0.3.0 began to send to a stream. Each is known only by a checksum of its first part. So while one
 * is unfinished, any file that seems new may be that one, mended.
 */
final class OldFiles {
    private static final String PREFIX = "file-1_";

    private final Delivery delivery;

    OldFiles(Delivery delivery) {
        this.delivery = delivery;
    }

    static String sourceOf(RecordFile.Part<?> first) {
        return "file-" + FilePosition.NO_PARTS.after(first).text() + "-" + first.rowCount();
    }

    void checkNoneIsUnfinished() {
        unfinished().keySet().stream().findFirst().ifPresent(source -> {
            throw new CommandFailure("an earlier release left a file unfinished in " + delivery.stream()
                    + ", having sent at least " + source.substring(source.lastIndexOf('-') + 1)
                    + " records of it. If this is that file, its first 4 MiB or the stream's columns have changed, so it"
                    + " cannot be resumed. Nothing was sent. Finish that file as it was, or give --forget-old-files if"
                    + " it will not be sent again, or --restart to send all of this one beside what was accepted");
        });
    }

    void forget() {
        unfinished().forEach((source, position) -> delivery.tryToMove(source, position, ""));
    }

    /** Their positions by source. One that this release has gone on with has a position in rows, and pointers that lead to it. */
    private Map<String, String> unfinished() {
        Map<String, String> positions = new LinkedHashMap<>();
        delivery.sourcesBeginning(PREFIX).forEach(source -> positions.put(source, delivery.position(source)));
        positions.values().removeIf(position -> !FilePosition.isInParts(position));
        return positions;
    }
}
