package dev.millrace.cluster.runtime;

/**
 * Marks a request that a healthy node answers within a round trip and one sync of its disk. {@link PeerHealth} judges
 * a peer by how long it takes over these. A request that may wait for work or for a tick is not one.
 */
public interface Timed {}
