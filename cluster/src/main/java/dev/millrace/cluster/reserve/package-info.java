/**
 * Nodes that cost the cluster next to nothing until it needs them.
 *
 * <pre>
 *            a client needs the view, or the leader summons it          the leader calls it up
 *   dozing ------------------------------------------------------> awake ----------------------> active
 *          &lt;------------------------------------------------------
 *                              a minute with neither
 * </pre>
 *
 * <p>A dozing node follows no ticks, and has no queries, copies or roles. It checks in with one working node each
 * second, and hands that node any records that it is sent. To the rest of the node, dozing is like being cut off.
 */
package dev.millrace.cluster.reserve;
