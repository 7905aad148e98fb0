package dev.millrace.cluster.archive;

import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A backup that the archive keeps beside its newest, because something was deleted before its time just after it.
 *
 * @param deletion what that was, in words
 * @param keptUntil by the cluster's time
 */
record KeptState(int level, long clusterId, Head end, List<Blob> indexes, String deletion, long keptUntil) {
    static final long KEPT_MS = 86_400_000;

    /** Each may hold its own copy of the open windows and the tables. */
    private static final int MOST_REPEATS = 16;

    private static final int SHOWN_CHARS = 200;

    private static final String NAME = "kept";

    /** The object has a checksum, and then this. The oldest is first. */
    record Stored(List<KeptState> states) {}

    static List<KeptState> in(ArchiveStore store) {
        Bytes stored = store.get(NAME);
        return stored == null
                ? List.of()
                : Codec.of(Stored.class)
                        .decodeRest(Manifest.checked(stored, NAME, store))
                        .states();
    }

    static void save(List<KeptState> states, ArchiveStore store) {
        store.put(NAME, Manifest.withChecksum(Codec.of(Stored.class).encode(new Stored(states))));
    }

    /**
     * Only a deletion that has been repeated many times loses any of its backups, and never its first or its latest. One goes that soon followed
     * another, since that other has nearly all that it had.
     */
    static Optional<KeptState> surplusOf(String deletion, Collection<KeptState> states) {
        List<KeptState> repeats =
                states.stream().filter(state -> state.deletion.equals(deletion)).toList();
        return repeats.size() <= MOST_REPEATS
                ? Optional.empty()
                : IntStream.range(1, repeats.size() - 1)
                        .boxed()
                        .min(Comparator.comparingLong(at -> repeats.get(at).end.time()
                                - repeats.get(at - 1).end.time()))
                        .map(repeats::get);
    }

    /** The deletion may name thousands. */
    String shortWords() {
        int cut = deletion.indexOf(", ", SHOWN_CHARS);
        return cut < 0 ? deletion : deletion.substring(0, cut) + " and more";
    }

    Manifest asManifest(long writer) {
        return new Manifest(level, clusterId, writer, end, indexes);
    }
}
