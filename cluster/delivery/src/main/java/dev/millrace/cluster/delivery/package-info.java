/**
 * Takes results from the replicas that compute them to subscribers on any node.
 *
 * <pre>
 * HostedShard --spans--> Feed --> Leg --> Strand --> Track --lines--> LineOutbox --> Subscriber
 *      |---------pages-------------^                                      |
 *      `---------the rows of large windows, a piece at a time-------------'
 * </pre>
 *
 * <p>A node has one {@link dev.millrace.cluster.delivery.Feed} for each shard that its subscribers need. A replica
 * pushes it <em>spans</em>: all the wanted results between two times. Replicas compute the same results, so the feed
 * takes any span that continues from its position, whoever sent it. It follows two, so failing over takes no time.
 *
 * <p>A {@link dev.millrace.cluster.delivery.Leg} is a subscription's queries on one shard. It is either live on the
 * feed, or behind it and reading stored pages at its subscriber's pace. Progress is the time of the slowest leg, and is
 * never ahead of this node's view.
 *
 * <h2>A query's stays</h2>
 *
 * <p>A {@link dev.millrace.cluster.delivery.Track} has a strand for each shard that gives its next window, and joins them if they are
 * slices. A split is dated in the past, and the parent sheds the query as soon as it knows. So spans and pages say how new a view their
 * reader needs, and by the time it has that view its tracks have moved on to the children.
 *
 * <h2>A name's lives</h2>
 *
 * <p>A subscription follows a <em>name</em>. It begins with the first life that {@code after} has not passed, or else
 * the newest, and gives that life's windows, then its {@code Ended} line, then the next life's windows. That includes
 * lives created while it is open. A cursor equal to {@code ends_at} has not passed the life, since the client may have
 * had the last window and not the {@code Ended} line.
 *
 * <p>So no progress line passes a window of any life that the node knows: each waits behind a life that is still holding progress
 * back. A life that is created later may begin behind progress, by a backfill or a slower clock, and its subscribers are then sent away to
 * resume. {@link dev.millrace.cluster.view.Lives} says what a cursor misses if it did not rest at its name's end.
 *
 * <h2>Notices</h2>
 *
 * <p>{@link dev.millrace.cluster.delivery.LateNotices} reads the twins of a user's queries, with strands and legs of their own, and
 * {@link dev.millrace.cluster.delivery.NameNotices} makes lines of their windows. Only the line that ends a query waits for those.
 * {@link dev.millrace.cluster.delivery.StreamNotices} tells of the stalls and losses in the view, before any other line.
 */
package dev.millrace.cluster.delivery;
