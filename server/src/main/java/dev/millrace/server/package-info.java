/**
 * A node as a real process. {@code runtime} and {@code peer} give the cluster module its clock, threads, disk and
 * network, {@code http} and {@code postgres} put the node's API on a socket, {@code security} gives them TLS, and
 * {@link dev.millrace.server.NodeProcess} joins them up.
 *
 * <p>A node that is told to stop only hands over its leadership. It must survive a power cut anyway, so the rest of a
 * stop is treated as one.
 */
package dev.millrace.server;
