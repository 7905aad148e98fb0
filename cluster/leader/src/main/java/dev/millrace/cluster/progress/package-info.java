/**
 * The leader's judgement of whose rows the cluster may be holding up.
 *
 * <ol>
 *   <li>{@link dev.millrace.cluster.progress.Serving} keeps in the view which producers each node serves. No other node is waited for.
 *   <li>{@link dev.millrace.cluster.progress.Proofs} says how far the log shows each of those to be getting through.
 *   <li>{@link dev.millrace.cluster.progress.Doubts} keeps windows open for the moment that it takes to tell a stall from a hiccup.
 *   <li>{@link dev.millrace.cluster.progress.Silences} has a silent node's streams held, and after the bound marked.
 *   <li>{@link dev.millrace.cluster.progress.Waits} lets a held watermark run while the producers that it is held for are getting through.
 * </ol>
 *
 * <p>Each ends in a decision, which {@link dev.millrace.cluster.sequencer.watermarks.HoldRule} turns into holds and marks on every voter.
 * Nothing here is replicated or replayed. A new leader starts from the view, and waits until it has evidence of its own.
 */
package dev.millrace.cluster.progress;
