/**
 * Posts queries' results to webhooks and to Alertmanager.
 *
 * <p>A sink is a subscriber whose cursor is in the view. Its node cuts the next lines into a parcel, has the log record that, posts it,
 * and has the log record the answer with the next parcel. So one parcel at most is in doubt, and any node can make it again from the stored
 * results. A retry is done in the same way as a failover: the attempt ends, and a new one begins from the view.
 *
 * <p>Alertmanager keeps a state and no history, so a {@code Refresh} also puts that state right every 30 s. The log has its place, and has the
 * cursors from which its posts are recent or in doubt. So whichever node runs the sink goes on with the refresh, keeps each raise firing
 * for long enough to page, and resolves what a stale post may fire.
 * Each refresh ends by asking Alertmanager what fires, so that the next can resolve the {@code Strays}, which no node may remember.
 *
 * <p>A sink of many alarms runs that same {@code Attempt} for each name, as a {@code Branch}, but only while the name has something to do. Its
 * {@code Lookout} follows all the names, and wakes those. The log has a cursor for each branch that has ever moved, and one <em>mark</em> for
 * all that are quiet. Branches reach the log, the shards and the receiver through a {@code Berth}, which makes their requests of one moment as one.
 */
package dev.millrace.cluster.sinks;
