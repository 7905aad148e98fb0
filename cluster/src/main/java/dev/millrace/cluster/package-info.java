/**
 * One node of a cluster, as a state machine on one loop. {@link dev.millrace.cluster.Node} builds and connects the
 * parts, and {@link dev.millrace.cluster.NodeApi} is all that a server needs of it.
 *
 * <p>A record passes through {@code log}, {@code sequencer}, {@code routing}, {@code fold}, {@code shards},
 * {@code results} and {@code delivery}. Nothing here starts a thread or reads a real clock: all of that comes from
 * {@code runtime}, so the simulator runs the same code.
 */
package dev.millrace.cluster;
