/**
 * A replica's stored results, and how any node reads them.
 *
 * <p>Empty windows are silent, so absence proves nothing. A {@link dev.millrace.cluster.results.ResultStore} therefore
 * knows the spans of time for which it holds <em>all</em> of a shard's results, and answers for no others. It fills its
 * gaps from the other replicas, with the same reads that subscribers use.
 *
 * <p>The newest results are in memory. A save sorts them by query into one <em>chunk</em> for each class of retention,
 * and appends each chunk to a <em>segment</em> file of its class. Segments expire whole, so a query with a long
 * retention keeps no short-lived results alive.
 *
 * <p>Results of one step that are too many for memory come as a {@link dev.millrace.cluster.results.Spill}. Their chunk is in <em>parts</em>, and
 * a page may then end inside a place.
 *
 * <pre>manifest -> a segment's list of chunks -> a chunk's directory -> a page of queries</pre>
 *
 * <p>Each arrow carries the checksum of what it points to, and replacing the manifest is the only commit. So a start
 * reads one small file, a torn write is never pointed to, and damage is found before it is served.
 */
package dev.millrace.cluster.results;
