/**
 * One node of a cluster, as a state machine on one loop. {@code Parts} builds and connects it, and
 * {@link dev.millrace.cluster.Node} takes the calls of {@link dev.millrace.cluster.NodeApi}, which a server makes through
 * {@code access}.
 *
 * <p>A record passes through {@code admission}, {@code log}, {@code sequencer}, {@code ticks}, {@code routing},
 * {@code fold}, {@code shards}, {@code results} and {@code delivery}.
 *
 * <p>Nothing here starts a thread or reads a real clock: all of that comes from
 * {@code runtime}, so the simulator runs the same code.
 */
package dev.millrace.cluster;
