/**
 * A node as a real process. {@code runtime} and {@code peer} give the cluster module its clock, threads, disk and
 * network, {@code http} puts the node's API on a socket, and {@link dev.millrace.server.NodeProcess} joins them up.
 *
 * <p>There is no orderly shutdown. A node must survive a power cut anyway, so every stop is treated as one.
 */
package dev.millrace.server;
