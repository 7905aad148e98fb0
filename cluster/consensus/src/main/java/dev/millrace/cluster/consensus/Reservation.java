package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * An empty node's promise to join no cluster but the one that a restore is about to found. It is on the disk before any restored data is,
 * so that no other cluster can take that data for its own.
 *
 * @param fingerprint of what is restored, and to which nodes
 */
public record Reservation(long clusterId, long fingerprint) {
    private static final Codec<Reservation> CODEC = Codec.of(Reservation.class);

    static @Nullable Reservation on(Disk disk) {
        Bytes stored = file(disk).readIfIntact();
        return stored == null ? null : CODEC.decode(stored);
    }

    static boolean isDamagedOn(Disk disk) {
        return file(disk).read() instanceof SealedFile.Content.Corrupt;
    }

    void saveOn(Disk disk) {
        file(disk).write(CODEC.encode(this));
    }

    private static SealedFile file(Disk disk) {
        return new SealedFile(disk, "reservation", 1);
    }
}
