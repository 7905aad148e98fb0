package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.Skim;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;

/**
 * How far a subscriber has come in one life of a query. The two are the same, except on measured time.
 *
 * @param place stored results are read from after this
 * @param end the subscriber wants the windows that end after this
 * @param partEnd see {@link dev.millrace.cluster.results.ReadResults}
 * @param skim only a twin has one
 */
record Bookmark(long place, long end, long partEnd, Skim skim) {
    Bookmark(long place, long end) {
        this(place, end, 0, Skim.NONE);
    }

    Bookmark afterPart(long newPartEnd) {
        return new Bookmark(place, end, newPartEnd, skim);
    }

    /** One read from it serves both, which are in the same query. */
    Bookmark and(Bookmark other) {
        Bookmark first = other.place < place ? other : this;
        return new Bookmark(first.place, first.end, first.partEnd, skim.and(other.skim));
    }

    /** Where a cursor begins in this life. */
    static Bookmark of(QueryInfo life, long after, ClusterView view) {
        return new Bookmark(
                Math.max(life.clock().placeOf(after, view), life.givesAfter()), Math.max(after, life.givesEndsAfter()));
    }
}
