/**
 * Machines, a network and disks that exist only in virtual time, on one thread.
 *
 * <p>A {@link dev.millrace.simulator.world.Machine} gives a node the same {@link
 * dev.millrace.cluster.runtime.Environment} that a real process does, and can break every promise that the real one
 * may break. All chance comes from one seed, so a failed run can be replayed exactly.
 */
package dev.millrace.simulator.world;
