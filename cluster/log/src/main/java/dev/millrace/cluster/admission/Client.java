package dev.millrace.cluster.admission;

/**
 * Whoever sent a request.
 *
 * @param address where it came from, with no port, or empty if that is not known
 * @param prefersToWait it would only send a refused request again, so keeping that in line is both quicker and cheaper
 */
public record Client(String address, boolean prefersToWait) {
    public static final Client UNKNOWN = new Client("", false);

    /** The node itself, with results for a derived stream. */
    public static final Client OWN = new Client("", true);
}
