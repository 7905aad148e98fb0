package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.Skim;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one twin from shard to shard, for one life of a name. */
final class TwinTrack implements Reading {
    private final NameNotices notices;
    private final ClusterView view;
    private final NoticeStart start;
    /** Of the rows that were left out before the reader began, those with sound stamps concern it only after this place. */
    private final long earlierAfter;

    private QueryInfo reader;
    private LateSource source;
    private long lastPlace;

    /** No window whose place is at or before this is wanted. It is not kept up while there is a strand. */
    private long after;

    private @Nullable Strand strand;

    /** @param reader the life whose subscriber is told */
    TwinTrack(NameNotices notices, ClusterView view, QueryInfo reader, LateSource source, NoticeStart start) {
        this.start = start;
        this.notices = notices;
        this.view = view;
        this.reader = reader;
        this.source = source;
        after = Math.max(start.placeIn(reader), source.twin().givesAfter());
        long began = reader.givesAfter();
        earlierAfter = after >= Twin.windowStart(began)
                ? after
                : source.soundAfter(
                        reader.givesEndsAfter(), began, source.clock().latestEndAt(began, view), view);
        refresh(reader, source);
    }

    @Override
    public QueryInfo life() {
        return source.twin();
    }

    /** It wants no window so much that a deleted one should fail the subscription. */
    @Override
    public Bookmark bookmarkAt(long place) {
        return new Bookmark(place, Long.MAX_VALUE, 0, skimAt(place));
    }

    /** A notice is the same for all, so rows are passed over only where this twin, in this shard, has all of their second's. */
    private Skim skimAt(long place) {
        long began = Twin.windowStart(reader.givesAfter());
        if (place < began) {
            return new Skim(
                    began, source.reachesOnward(began, 0) ? 0 : source.earliestStampFor(reader.givesEndsAfter()));
        } else if (place >= Twin.windowStart(start.soundAfter())) {
            return Skim.NONE;
        }
        Stay stay = stayAfter(place);
        long through = Math.min(start.soundAfter(), Math.min(stay.through(), Math.min(lastPlace, reader.endsAt())));
        boolean isShared = notices.hasSeveralTwins(reader)
                || Twin.windowStart(place) <= Math.max(stay.after(), reader.givesAfter());
        return new Skim(
                through, isShared || source.reachesOnward() ? 0 : source.earliestStampFor(start.earliestStamp()));
    }

    @Override
    public void send(List<WindowPart> parts) {
        StoredWindow window = parts.get(0).window();
        LateRows leftOut = source.rowsIn(window.body(), view);
        if (window.place() <= lastPlace && leftOut.count() > 0) {
            long second = Twin.windowEnd(window.place() - 1);
            LateRows rows = source.widen(leftOut, second);
            if (second > reader.givesAfter()) {
                notices.add(second, reader, new NameNotices.TwinWindow(life().id(), window.place()), rows);
            } else if (rows.to() > reader.givesEndsAfter() || source.reachesOnward(window.place(), rows.to())) {
                notices.addEarlier(reader, rows);
            }
        }
    }

    @Override
    public void onDeleted(long throughEnd) {
        long place = Math.min(throughEnd, Math.min(lastPlace, view.time()));
        if (place > reader.givesAfter()) {
            notices.onDeleted(reader, source, place);
        } else if (place > earlierAfter || source.reachesOnward(place, 0)) {
            notices.onDeleted(reader, source, NameNotices.firstSecondOf(reader));
        }
    }

    /** Takes in the drops, stops and splits that the view shows. */
    void refresh(QueryInfo newReader, LateSource newSource) {
        reader = newReader;
        source = newSource;
        Change.QueryStopped own = view.catalog().stop(life().id());
        Change.QueryStopped above = view.catalog().stop(reader.id());
        lastPlace = Math.min(
                life().endsAt(),
                Math.min(
                        own == null ? Long.MAX_VALUE : own.stop().at() - 1,
                        above == null ? Long.MAX_VALUE : Twin.windowEnd(above.time() - 1)));
        if (strand != null
                && view.shardMap().hasForked(life().id())
                && !strand.stay().equals(stayAfter(through()))) {
            leaveLeg();
        }
    }

    /** Gives a new strand, if it has windows to come and its last has brought all that it can. */
    @Nullable
    Strand route() {
        if (strand != null && through() >= Math.min(lastPlace, strand.stay().through())) {
            leaveLeg();
        }
        while (strand == null && after < lastPlace) {
            Stay stay = stayAfter(after);
            if (!stay.retired()) {
                strand = new Strand(this, stay, after, null);
                return strand;
            }
            long deleted = Math.min(view.catalog().lastEnds().in(stay.shard(), life().id()), stay.through());
            if (deleted > after) {
                onDeleted(deleted);
            }
            after = stay.through();
        }
        return null;
    }

    /** Every window through this time has been taken. */
    long through() {
        return strand == null ? after : strand.through();
    }

    /** For the notice with this position. */
    boolean reachesOnward(long at) {
        return source.reachesOnward(at, Long.MAX_VALUE);
    }

    boolean isFinished() {
        return through() >= lastPlace;
    }

    /** Whether its strand will have to be left, with no word from the catalog. */
    boolean hasAnEndInSight() {
        return strand != null
                && (lastPlace != QueryInfo.NOT_DROPPED || strand.stay().through() != Stay.STILL_THERE);
    }

    void leaveLeg() {
        after = through();
        if (strand != null) {
            strand.leaveLeg();
            strand = null;
        }
    }

    /** Of a query's slices, only the first gives its twin's windows. */
    private Stay stayAfter(long place) {
        return view.shardMap().at(life(), place + 1).get(0);
    }
}
