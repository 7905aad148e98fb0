package dev.millrace.records;

/**
 * How a request that accepts a loss, or declares a node lost, says which loss it means: the one that there was when it was sent. A proxy or
 * the network may hold a copy until there is another, so a node refuses one that is not new by its own clock.
 */
public final class Consent {
    /** When the request was sent, in epoch milliseconds by the node's clock. */
    public static final String SENT_AT = "Sent-At";

    /** The node's clock, in a refusal. So the sender's own need not be right. */
    public static final String NODE_TIME = "Node-Time";

    private Consent() {}

    public static boolean isGivenAt(String path) {
        return path.equals("/v1/accept-loss") || (path.startsWith("/v1/nodes/") && path.endsWith("/lost"));
    }
}
