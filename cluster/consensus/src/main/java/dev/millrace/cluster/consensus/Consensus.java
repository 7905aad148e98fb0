package dev.millrace.cluster.consensus;

import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's part in the Raft group. Every node has one, and it stays dormant unless the node is made a voter. */
public interface Consensus {
    /** Whether this node leads, and has applied every command from before its term. */
    boolean isLeader();

    /** The leader, as far as this node knows from Raft itself. */
    @Nullable
    String leader();

    /** Whether this node is a voter that has passed the vote gate. */
    boolean isVoting();

    /** The committed voters. Empty on a dormant node. */
    List<String> voters();

    /** The voters that this node has on its disk, even if it is dormant. They may be long out of date. */
    List<String> rememberedVoters();

    /** Does nothing unless this node leads. The command is applied once or never, in the order of proposal. */
    void propose(Bytes command);

    /** On the leader: asks the voters whether it still leads. */
    void doubtLead();

    /** Whether this node leads, and most voters have said so since it last doubted that. */
    boolean isSureOfLead();

    /** On the leader: takes the next safe step toward these voters, if none is under way. Call it until they are. */
    void steerVoters(List<String> wanted);

    /** On the leader: has another voter that suits take over at once. Returns false if none keeps up, or this node does not lead. It logs why. */
    boolean handOver(Predicate<String> suits, String why);

    /** On a voter: saves a snapshot now, and not when one is next due. */
    void takeSnapshot();

    /** How many entries this voter's log has past the last that it knows to be committed. All but a rare one are commands. */
    long uncommittedEntries();

    /** Rises with each election. It is 0 on a node that is no voter. */
    int term();

    /** An operator's word that this node's disk is gone for good, so that the vote gate stops waiting for it. */
    void declareLost(String address);

    /** An operator's word to elect a leader, though so many voters have lost their logs that commits may be gone. */
    void acceptLoss();

    /** An operator's word to found a new cluster. The reply fails if this node knows of one that this number did not found, or the founders are not ready. */
    void init(@Nullable ProducerNumber number, CompletableFuture<Void> reply);

    /** The random id that the cluster got when it was founded, once this node has learned it. */
    OptionalLong clusterId();

    /** Whether this node is in a cluster, or its folder has traces of one. */
    boolean knowsOfACluster();

    @Nullable
    Reservation reservation();

    /** On a node that knows of no cluster. It holds at once, and is durable when {@code then} runs. */
    void reserve(Reservation reservation, Runnable then);

    /** On a reserved node: founds that cluster with this state, and itself as the only voter. It is durable when {@code then} runs. */
    void foundFrom(Bytes state, Runnable then);

    /** Why there is no leader, if that takes an operator to mend. */
    @Nullable
    String problem();
}
