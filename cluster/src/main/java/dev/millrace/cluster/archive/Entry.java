package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.Unit;
import dev.millrace.cluster.storage.CommittedFile;
import dev.millrace.cluster.ticks.Head;
import java.util.List;
import java.util.stream.Stream;

/** What an archive lists. Stored by position, so new kinds go last. */
sealed interface Entry permits Entry.Pack, Entry.UnitCopy {
    Stream<Blob> blobs();

    /**
     * A piece of the log: encoded items of one kind, end to end.
     *
     * @param lastIndex of the tick of its last item
     * @param streamIds those that its batches belong to
     */
    record Pack(Kind kind, long lastIndex, long lastTime, List<Integer> streamIds, Blob blob) implements Entry {
        enum Kind {
            TICKS,
            BATCHES,
            /** Those that followed the copy of the sequencer's state. */
            COMMANDS
        }

        @Override
        public Stream<Blob> blobs() {
            return Stream.of(blob);
        }
    }

    /**
     * A unit's files, as in a {@link BackupRequest.Offer}.
     *
     * @param source the node that gave them. Another's files of results would have nothing in common with these
     */
    record UnitCopy(Unit unit, String source, long through, long lossesKnownAt, Head head, List<FileCopy> files)
            implements Entry {
        @Override
        public Stream<Blob> blobs() {
            return files.stream().flatMap(file -> file.pieces().stream());
        }
    }

    record FileCopy(CommittedFile file, List<Blob> pieces) {}
}
