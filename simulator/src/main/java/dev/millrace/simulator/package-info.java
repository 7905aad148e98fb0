/**
 * Whole clusters of real nodes on one thread, from a seed.
 *
 * <p>A {@link dev.millrace.simulator.Simulation} draws a cluster, a workload and faults, lets them loose on each other,
 * heals everything, and then holds what the clients saw against each promise.
 */
package dev.millrace.simulator;
