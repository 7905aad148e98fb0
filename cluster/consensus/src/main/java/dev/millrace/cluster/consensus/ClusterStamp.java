package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which cluster and address this node's data folder belongs to, and which nodes are known to be in others. */
final class ClusterStamp {
    private static final String ADVICE =
            ". If its own cluster still runs, name its nodes in --join. If that is gone for good, move"
                    + " this folder aside, and start the node with a new one";

    private final SealedFile file;
    private final String ownAddress;
    private final OptionalLong stampedAtStart;
    /** Earlier releases stamped none. */
    private final @Nullable String addressAtStart;

    /** By address, the id of the other cluster that each last said it was in. */
    private final Map<String, Long> strangers = new TreeMap<>();

    /** The stamp lies outside the identity's folder, so that it is as lasting as the batches and results. */
    ClusterStamp(Disk disk, String ownAddress) {
        this.ownAddress = ownAddress;
        file = new SealedFile(disk, RaftConsensus.CLUSTER_FILE, 1);
        Bytes stored = file.readIfIntact();
        ByteReader in = new ByteReader(stored == null ? Bytes.EMPTY : stored);
        stampedAtStart = in.remaining() == 0 ? OptionalLong.empty() : OptionalLong.of(in.getLong());
        addressAtStart = in.remaining() == 0 ? null : in.getText();
    }

    OptionalLong stampedAtStart() {
        return stampedAtStart;
    }

    boolean wasCurrentAtStart(ClusterKnowledge cluster) {
        return isOf(cluster) && ownAddress.equals(addressAtStart);
    }

    /** Throws if the folder is another node's. A copy that is only being tried out would find the real voters in it, and join them. */
    void checkAddress(RaftIdentity identity, List<String> join) {
        Seat seat = identity.seat();
        String owner = addressAtStart != null ? addressAtStart : seat != null ? seat.address() : null;
        if (owner != null && !owner.equals(ownAddress)) {
            throw refusal("this data folder belongs to the node " + owner + ", and not to " + ownAddress
                    + ". Start it at that address, or start this node with an empty folder. To try out a backup, use"
                    + " the same addresses on a network of its own");
        }
        Set<String> voters = new TreeSet<>(identity.cluster().founders());
        voters.addAll(identity.cluster().committed().voterAddresses());
        if (owner == null && join.stream().noneMatch(voters::contains)) {
            throw refusal("this data folder may be another node's, since --join names none of the voters that it knows."
                    + " If this node is meant to be in that cluster, add one of " + voters + " to --join, this once");
        }
    }

    /** Blocks on the disk. */
    void stamp(ClusterKnowledge cluster) {
        file.write(new ByteWriter()
                .putLong(cluster.clusterId())
                .putText(ownAddress)
                .view());
    }

    boolean isOf(ClusterKnowledge cluster) {
        return stampedAtStart.equals(OptionalLong.of(cluster.clusterId()));
    }

    void noteFellow(String address) {
        strangers.remove(address);
    }

    /** Returns whether this is news. */
    boolean noteStranger(String address, ClusterKnowledge theirs) {
        return strangers.put(address, theirs.clusterId()) == null;
    }

    /** Whether most of the other cluster's voters run, counting this node, and it has seats for most of ours, which are only a few of its own. */
    boolean isOffshoot(ClusterKnowledge mine, ClusterKnowledge theirs) {
        Roster ours = mine.committed();
        Roster others = theirs.latest();
        return others.mostVotersAre(
                        voter -> voter.equals(ownAddress) || Objects.equals(strangers.get(voter), theirs.clusterId()))
                && ours.mostVotersAre(others.voterAddresses()::contains)
                && !others.mostVotersAre(ours.voterAddresses()::contains);
    }

    /** Why this node may be finding no leader, if other clusters are the cause. */
    @Nullable
    String problem(@Nullable ClusterKnowledge mine) {
        if (mine == null) {
            return strangers.isEmpty()
                    ? null
                    : "this data folder belongs to another cluster than " + String.join(", ", strangers.keySet())
                            + ADVICE;
        }
        return mine.committed().mostVotersAre(strangers::containsKey)
                ? "this data folder belongs to a cluster whose voters "
                        + mine.committed().voterAddresses() + " have since founded or joined another" + ADVICE
                : null;
    }

    private static MillraceException refusal(String message) {
        return new MillraceException(ErrorCode.UNAVAILABLE, message);
    }
}
