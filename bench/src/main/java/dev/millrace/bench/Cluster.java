package dev.millrace.bench;

import dev.millrace.client.ClientOptions;
import java.util.List;

/** The cluster under test, already running. Nodes are named by their addresses, as in its status. */
public interface Cluster extends Pausable {

    /** What a client needs in order to be let in. */
    ClientOptions clientOptions();

    /** The nodes' processes now, or none if they are not ours to see. */
    List<Long> pids();

    void kill(String node);

    /** Returns once the killed node has caught up. */
    void restart(String node);

    /** Stops a running node as an operator would, starts it again, and returns once the cluster is ready. */
    void stopAndStart(String node);

    /** Says that the run has no more use for the cluster, which may stop. Safe to repeat. */
    void release();
}
