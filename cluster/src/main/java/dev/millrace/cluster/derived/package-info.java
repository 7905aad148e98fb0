/**
 * Queries over queries. The results that a query reads go back into the log, as the rows of a <em>derived stream</em>, and it is an ordinary
 * query on that stream's measured time.
 *
 * <pre>subscriptions --> engine.derived --> pieces --> the entrance, as any request</pre>
 *
 * <p>The view has each stream's place, and the sequencer takes a piece only from there. So any node may do this, or two at once, and it
 * keeps nothing on disk. No step under it ever waits for it: it reads stored results if it falls behind.
 */
package dev.millrace.cluster.derived;
