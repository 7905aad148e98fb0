package dev.millrace.cli.archive;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cluster.archive.ArchiveStore;
import java.nio.file.Path;

/** How a command reaches an archive. */
@picocli.CommandLine.Command
public final class StoreFlags {
    public ArchiveStore forReading(String place) {
        return new FolderStore(folderAt(place));
    }

    public ArchiveStore forWriting(String place) {
        return new BackgroundStore(FolderStore.forWriting(folderAt(place)));
    }

    private static Path folderAt(String place) {
        if (place.isEmpty() || place.contains("://")) {
            throw new CommandFailure("an archive is a folder, and not '" + place + "'");
        }
        return Path.of(place);
    }
}
