/**
 * What a node gets from outside, and the two tools built on it.
 *
 * <p>A node is a state machine on one {@link dev.millrace.cluster.runtime.Loop}. Unless a class says otherwise, its
 * methods and callbacks run there and never block. Slow work goes to a {@link dev.millrace.cluster.runtime.WorkQueue},
 * and other nodes are reached through the {@link dev.millrace.cluster.runtime.Messenger}.
 */
package dev.millrace.cluster.runtime;
