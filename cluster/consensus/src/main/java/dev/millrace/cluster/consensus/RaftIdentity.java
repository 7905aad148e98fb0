package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.MirroredFile;
import dev.millrace.records.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * What every node stores about its cluster, voter or not. A node that has one never founds another cluster.
 *
 * @param seat the last that this node was given, if any
 * @param seated whether it still holds that seat, as far as it knows
 */
record RaftIdentity(ClusterKnowledge cluster, @Nullable Seat seat, boolean seated) {
    static final String FOLDER = "raft";
    static final Codec<RaftIdentity> CODEC = Codec.of(RaftIdentity.class);

    static MirroredFile file(Disk disk) {
        return new MirroredFile(disk, FOLDER + "/charter", 1);
    }

    /** A node with an old disk may speak of a seat that has long been given up. */
    boolean isNews(Seat offered) {
        return (seat == null || seat.number() < offered.number()) && !cluster.provesGone(offered);
    }
}
