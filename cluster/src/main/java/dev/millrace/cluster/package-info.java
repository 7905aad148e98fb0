/**
 * One node of a cluster, as a state machine on one loop. {@code Parts} builds and connects it, and
 * {@link dev.millrace.cluster.Node} takes the calls of {@link dev.millrace.cluster.access.NodeApi}, which a server makes through
 * {@code access}.
 *
 * <p>The packages are layers, and each uses only those before it. A test enforces that.
 *
 * <ol>
 *   <li>Agreement: {@code runtime}, {@code storage}, {@code view}, {@code consensus}, {@code ticks}, {@code placement},
 *       {@code sequencer}, {@code control}.
 *   <li>Records in: {@code log}, {@code admission}, {@code coverage}, {@code fold}, {@code tables}, {@code reduce}, {@code reruns},
 *       {@code routing}.
 *   <li>Results out: {@code results}, {@code delivery}, {@code derived}, {@code shards}, {@code alarms}.
 *   <li>Clients' other calls: {@code definitions}, {@code status}, {@code overview}, {@code access}.
 * </ol>
 *
 * <p>Nothing here starts a thread or reads a real clock: all of that comes from
 * {@code runtime}, so the simulator runs the same code.
 */
package dev.millrace.cluster;
