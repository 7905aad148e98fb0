package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which cluster and address this node's data folder belongs to, and when meeting another one means that the node must stop. */
final class ClusterStamp {
    private static final String ADVICE = " Restore the other nodes' folders to keep this folder's data, or start this"
            + " node with an empty folder and --join to give it up.";

    private final SealedFile file;
    private final String ownAddress;
    private final OptionalLong stampedAtStart;
    /** Earlier releases stamped none. */
    private final @Nullable String addressAtStart;

    private final Set<String> strangers = new HashSet<>();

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
        return stampedAtStart.equals(OptionalLong.of(cluster.clusterId())) && ownAddress.equals(addressAtStart);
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

    /** For a node without a identity. Throws if the rest of its folder is from another cluster, which has begun work. */
    boolean mayAdopt(String from, ClusterKnowledge theirs) {
        boolean fits = stampedAtStart.orElse(theirs.clusterId()) == theirs.clusterId();
        if (!fits && theirs.hasEntries()) {
            throw refusal("this data folder belongs to another cluster than " + from + " does." + ADVICE);
        }
        return fits;
    }

    void noteFellow(String address) {
        strangers.remove(address);
    }

    /** Returns whether this is news. Throws if it is this node that is in the wrong cluster. */
    boolean noteStranger(String address, ClusterKnowledge mine, ClusterKnowledge theirs) {
        boolean isNews = strangers.add(address);
        List<String> ourVoters = mine.committed().voterAddresses();
        List<String> theirVoters = theirs.committed().voterAddresses();
        if (mostAreIn(ourVoters, strangers)) {
            throw refusal("this data folder belongs to a cluster whose voters " + ourVoters
                    + " have since founded or joined another." + ADVICE);
        }
        if (theirVoters.contains(address) && mostAreIn(ourVoters, theirVoters) && !mostAreIn(theirVoters, ourVoters)) {
            throw refusal("this data folder belongs to a second cluster, founded while the one with the voters "
                    + theirVoters + " was out of reach. Start this node with an empty folder and --join " + address);
        }
        return isNews;
    }

    private static boolean mostAreIn(List<String> voters, Collection<String> others) {
        return 2 * voters.stream().filter(others::contains).count() > voters.size();
    }

    private static MillraceException refusal(String message) {
        return new MillraceException(ErrorCode.UNAVAILABLE, message);
    }
}
