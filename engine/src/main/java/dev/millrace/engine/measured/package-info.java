/**
 * Windows on a measured timestamp.
 *
 * <pre>partials --> panes that wait --(watermark)--> an ordinary shard --> windows, placed in the log's time</pre>
 *
 * <p>The fold adds the end of each row's pane to its keys. Panes wait here, in any order, until the watermark passes
 * them. They then go in order to an ordinary {@link dev.millrace.engine.window.Shard}, whose time is the watermark. So
 * there is one window operator, and it never sees a row out of order.
 *
 * <p>A window's <em>place</em> in a result block is the log's time at which it closed. Its own bounds are in its note.
 */
package dev.millrace.engine.measured;
