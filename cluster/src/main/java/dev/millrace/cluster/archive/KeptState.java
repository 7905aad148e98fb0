package dev.millrace.cluster.archive;

import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    private static final int MOST = 16;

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

    /** Where there are too many, one goes that soon followed another, since that other has nearly all that it had. */
    static List<KeptState> thinned(List<KeptState> states) {
        List<KeptState> left = new ArrayList<>(states);
        while (left.size() > MOST) {
            left.remove(IntStream.range(1, left.size())
                    .boxed()
                    .min(Comparator.comparingLong(
                            at -> left.get(at).end.time() - left.get(at - 1).end.time()))
                    .orElseThrow()
                    .intValue());
        }
        return left;
    }

    Manifest asManifest(long writer) {
        return new Manifest(level, clusterId, writer, end, indexes);
    }
}
