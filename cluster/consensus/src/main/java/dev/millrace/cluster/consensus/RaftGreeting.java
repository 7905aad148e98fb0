package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Urgent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How nodes learn of each other outside Raft.
 *
 * @param yourStart the receiver's start id as the sender knows it. If it is right, the greeting is no older than that.
 * @param founders those with whom the sender would found a cluster, if it knows of none
 * @param runsAlone the sender lets nobody join it, and so gives no standing
 */
record RaftGreeting(
        long start,
        long yourStart,
        boolean wantsReply,
        boolean hasListened,
        List<String> founders,
        @Nullable ClusterKnowledge standing,
        boolean runsAlone)
        implements Urgent {}
