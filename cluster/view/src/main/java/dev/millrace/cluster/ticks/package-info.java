/**
 * Carries ticks down a tree from the leader, and submissions and reports up it.
 *
 * <p>A child picks its parent and asks it for ticks, so the tree needs no agreement: any node can serve any other, and
 * a child that hears nothing just asks someone else.
 */
package dev.millrace.cluster.ticks;
