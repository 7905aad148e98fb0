package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.Notice;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One name in one subscription, through the lives that it has yet to finish. */
final class Track implements Reading, CatalogFollower {
    private final OpenSubscription subscription;
    private final String key;
    private final long clientAfter;
    private final boolean isFromNow;
    /** Gives a life as lines name it. */
    private final UnaryOperator<QueryInfo> spelling;
    /** By id. The first is being delivered. It is empty between a DROP and the next CREATE. */
    private final TreeMap<Long, QueryInfo> lives = new TreeMap<>();

    private QueryInfo life;
    private long newestId;
    /** No window whose place is at or before this is wanted. It is not kept up while there are strands. */
    private long after;

    /** Nor is any that ends at or before this. It matters only on measured time, where windows share places. */
    private long afterEnd;

    /** Of the life's last line, even if the subscriber did not want it. Before that it is the end of its handover, or 0. */
    private long lastEnd;

    /** Those that give the next window, in order of key. */
    private List<Strand> strands = List.of();

    /** Until it has been told, which is before anything else of this name. */
    private @Nullable LostLife lostLife;

    /** The same, for what its cursor may pass over if it is of another life. */
    private @Nullable Gap missed;

    private final boolean missedNotices;

    /** The same, for the windows that neither the life nor the one before it gives. */
    private List<Gap> withheld = List.of();
    /** The {@code starts_at} that the subscriber takes for this name's, if any. */
    private @Nullable Long knownLife;

    private @Nullable SliceJoin join;
    private @Nullable QueryStop stop;
    private boolean stopped;
    private boolean awaitsNotices;

    /** The same for its stop. Progress would else pass the windows that the stop left out, before it is told. */
    private boolean stopAwaitsNotices;

    /** Whether the subscriber was last told that the name has no later query. */
    private boolean seemsOver;

    Track(OpenSubscription subscription, Start start, UnaryOperator<QueryInfo> spelling) {
        this.spelling = spelling;
        this.subscription = subscription;
        start.lives().forEach(each -> lives.put(each.id(), each));
        life = start.lives().get(0);
        newestId = lives.lastKey();
        key = life.name().key();
        clientAfter = start.after();
        isFromNow = start.fromNow();
        knownLife = start.fromNow() || start.cursor().raised()
                ? null
                : start.cursor().life();
        if (subscription.isForUser() && !Objects.equals(start.cursor().life(), life.startsAt())) {
            lostLife = LostLife.before(life, clientAfter, subscription.view());
        }
        missed = subscription.isForUser() && lostLife == null ? OtherLives.missedBy(start, subscription.view()) : null;
        missedNotices = missed != null && OtherLives.passesNotices(start, subscription.view());
        beginLife();
    }

    String key() {
        return key;
    }

    @Override
    public QueryInfo life() {
        return life;
    }

    long after() {
        return after;
    }

    long clientAfter() {
        return clientAfter;
    }

    boolean isFromNow() {
        return isFromNow;
    }

    /** Whether the subscriber takes this name for another life's, so that its cursor is wrong once it has had a window. */
    boolean isMistaken() {
        return knownLife != null && knownLife != life.startsAt();
    }

    /** Whether the subscriber is to be told its life now. A cursor that has it is not doubted, so it waits until any doubt is told. */
    boolean owesLife() {
        return lostLife == null && missed == null && !Objects.equals(knownLife, life.startsAt());
    }

    /** As {@link #owesLife}, for a line that then tells it. */
    boolean tellsLife() {
        boolean isNews = owesLife();
        knownLife = isNews ? Long.valueOf(life.startsAt()) : knownLife;
        return isNews;
    }

    /** Whether all of that life's lines have been sent, or were not wanted. */
    boolean hasFinished(QueryInfo other) {
        return other.id() <= newestId && !lives.containsKey(other.id());
    }

    /** No progress may pass this place, or a cursor would lead past a DROP that waits for its last notices. */
    long holdsProgressAt() {
        return awaitsNotices ? life.endsAt() : Long.MAX_VALUE;
    }

    /** Nor may it pass this end, which is the {@code ends_at} that is yet to be told. It stands still while a stop is. */
    long holdsEndAt() {
        if (stopAwaitsNotices) {
            return Long.MIN_VALUE;
        }
        return awaitsNotices ? subscription.view().catalog().toldEnd(life) : Long.MAX_VALUE;
    }

    @Override
    public Bookmark bookmarkAt(long place) {
        return new Bookmark(place, life.measured() == null ? Math.max(place, afterEnd) : afterEnd);
    }

    /** A cursor that gives what this track has yet to give. */
    Cursor resumption() {
        if (lostLife != null || missed != null) {
            return new Cursor(nameOf(life), clientAfter);
        }
        if (life.measured() == null) {
            return new Cursor(nameOf(life), Math.max(after, clientAfter));
        }
        // A slower query's progress could otherwise lead it into a lost end from before this life.
        boolean skipsToStart = followsADrop() || subscription.view().losses().lostEnds() > 0;
        return new Cursor(nameOf(life), skipsToStart ? Math.max(clientAfter, life.givesEndsAfter()) : clientAfter);
    }

    /** If so, a cursor from before this life's start would hear of that drop. */
    private boolean followsADrop() {
        return subscription.view().catalog().rememberedLives(life.name()).stream()
                .anyMatch(each -> each.id() < life.id() && each.ending() == QueryInfo.Ending.DROPPED);
    }

    /** Those that are yet to finish, in order. Between a DROP and the next CREATE, it is the last. */
    List<QueryInfo> lives() {
        return lives.isEmpty() ? List.of(life) : List.copyOf(lives.values());
    }

    /** Gives new strands, if it has windows to come and none to bring them. */
    List<Strand> route() {
        if (!strands.isEmpty() || stopped || !lives.containsKey(life.id()) || after >= lastPlace()) {
            return List.of();
        }
        List<Stay> stays = subscription.view().shardMap().at(life, after + 1);
        if (stays.stream()
                .anyMatch(stay -> StoredReader.hasRetiredWith(stay, life, bookmarkAt(after), subscription.view()))) {
            subscription.fail(StoredReader.pastRetention(life, afterEnd));
            return List.of();
        }
        if (stays.stream().allMatch(Stay::retired)) {
            after = stays.stream().mapToLong(Stay::through).min().orElseThrow();
            subscription.watchForEnd(this);
            return route();
        }
        SliceJoin slices = stays.size() == 1 ? null : new SliceJoin(this, subscription.allowance());
        join = slices;
        strands = stays.stream()
                .map(stay -> new Strand(this, stay, stay.retired() ? stay.through() : after, slices))
                .toList();
        if (slices != null) {
            strands.forEach(slices::include);
        }
        if (staysThrough() != Stay.STILL_THERE) {
            subscription.watchForEnd(this);
        }
        return strands.stream().filter(strand -> !strand.stay().retired()).toList();
    }

    /** Parts with no rows tell of a loss. */
    @Override
    public void send(List<WindowPart> parts) {
        StoredWindow first = parts.get(0).window();
        if (first.end() > afterEnd && (stop == null || first.place() < stop.at())) {
            afterEnd = first.end();
            subscription.sendWindow(spelling.apply(life), parts, earliestLoss(parts));
        }
        lastEnd = Math.max(lastEnd, first.end());
    }

    /** A slice joins its own empty windows, among which another may have had a result. So does an heir, from before its handover. */
    private long earliestLoss(List<WindowPart> parts) {
        if ((join == null && lastEnd > life.givesEndsAfter())
                || lastEnd == 0
                || parts.stream().anyMatch(part -> part.window().rowCount() > 0)
                || parts.get(0).window().place()
                        <= subscription.view().rulesChangedAt(Level6.LOST_LINES_BEGIN_WITH_THEIR_QUERY)) {
            return Long.MIN_VALUE;
        }
        WindowGrid grid = WindowGrid.of(life.registration().plan());
        return grid.startOf(grid.firstEndAfter(lastEnd));
    }

    @Override
    public void onStop(QueryStop newStop) {
        if (stop == null || newStop.at() < stop.at()) {
            stop = newStop;
            subscription.watchForEnd(this);
        }
    }

    @Override
    public OpenSubscription subscription() {
        return subscription;
    }

    @Override
    public void refresh(Catalog catalog) {
        tellDoubts();
        for (QueryInfo known : catalog.rememberedLives(life.name())) {
            if (!Start.givesResults(known)) {
                newestId = Math.max(newestId, known.id());
            } else if (known.id() > newestId) {
                subscription.onNewLife(this, known);
            }
            if (known.id() > newestId || lives.containsKey(known.id())) {
                lives.put(known.id(), known);
                newestId = Math.max(newestId, known.id());
                subscription.onLivesChanged();
            }
        }
        if (seemsOver && !lives.isEmpty() && (!lives.containsKey(life.id()) || hasLaterQuery())) {
            seemsOver = false;
            subscription.sendGoingOn(List.of(nameOf(lives.lastEntry().getValue())));
        }
        life = lives.getOrDefault(life.id(), life);
        for (QueryInfo pending : lives.values()) {
            if (!pending.isDropped() && catalog.query(pending.id()) == null) {
                // The view jumped over both its DROP and its expiry.
                subscription.fail(StoredReader.pastRetention(pending, after));
                return;
            }
        }
        takeRecordedStop();
        if (hasOtherStays()) {
            leaveLegs();
        }
        if (life.isDropped() || strands.isEmpty()) {
            subscription.watchForEnd(this);
        }
        subscription.onRefreshed(this);
    }

    private void tellDoubts() {
        withheld.forEach(stretch -> tellOfLoss(stretch, false));
        withheld = List.of();
        if (lostLife != null) {
            subscription.send(new ResultLine.Lost(spelling.apply(life), lostLife.from(), lostLife.to()));
        } else if (missed != null) {
            tellOfLoss(missed, missedNotices);
        } else {
            return;
        }
        lostLife = null;
        missed = null;
        subscription.onDoubtTold(this);
    }

    private void tellOfLoss(Gap stretch, boolean onward) {
        ClusterView view = subscription.view();
        subscription.send(new ResultLine.StreamNotice(
                view.catalog().stream(view.derived().streamUnder(life, view.catalog()))
                        .name()
                        .written(),
                new Notice(Notice.Cause.LOST, stretch.from(), stretch.to(), 0, 0, onward),
                List.of(nameOf(life))));
    }

    /** Sends the Stopped and Ended lines that are due, and moves to the next life. Returns whether more are pending. */
    boolean settle() {
        long through = through();
        if (through >= staysThrough()) {
            leaveLegs();
        }
        boolean hasReachedStop = stop != null && !stopped && stop.at() <= life.endsAt() && through >= stop.at() - 1;
        stopAwaitsNotices = stop != null && hasReachedStop && !subscription.hasToldNotices(this, stop.at() - 1);
        if (stop != null && hasReachedStop && !stopAwaitsNotices) {
            stopped = true;
            leaveLegs();
            seemsOver = !hasLaterQuery();
            subscription.sendEnd(this, new ResultLine.Stopped(spelling.apply(life), stop.message(), !seemsOver));
        }
        boolean isOver = life.isDropped() && (stopped || through >= life.endsAt()) && lives.containsKey(life.id());
        boolean stopIsDue = stop != null && !stopped && stop.at() <= life.endsAt();
        awaitsNotices = isOver
                && (stopIsDue
                        || (life.ending() == QueryInfo.Ending.DROPPED
                                && !subscription.hasToldNotices(this, life.endsAt())));
        if (isOver && !awaitsNotices) {
            lives.remove(life.id());
            leaveLegs();
            if (life.ending() == QueryInfo.Ending.DROPPED && !wasAbandoned()) {
                seemsOver = lives.isEmpty();
                subscription.sendEnd(
                        this,
                        new ResultLine.Ended(
                                spelling.apply(life)
                                        .endingAt(subscription.view().catalog().toldEnd(life)),
                                !seemsOver));
            }
        }
        if (lives.isEmpty()) {
            return false;
        }
        if (!lives.containsKey(life.id())) {
            boolean sameQuery = life.ending() == QueryInfo.Ending.MOVED;
            life = lives.firstEntry().getValue();
            // A page may have taken the old life far past its end, which says nothing about this one.
            beginLife();
            tellDoubts();
            subscription.onLifeBegun(this);
            stop = null;
            stopped &= sameQuery;
            takeRecordedStop();
            // The new life may have nothing to give.
            return settle();
        }
        return life.isDropped() || (stop != null && !stopped) || staysThrough() != Stay.STILL_THERE;
    }

    /** The life as lines name it. */
    QueryInfo spell(QueryInfo query) {
        return spelling.apply(query);
    }

    String nameOf(QueryInfo query) {
        return spelling.apply(query).name().written();
    }

    /** A life that only moved is the same query as the next. The last may have ended before its stop is heard of. */
    private boolean hasLaterQuery() {
        return !lives.isEmpty()
                && lives.headMap(lives.lastKey()).values().stream()
                        .anyMatch(each -> each.isDropped() && each.ending() != QueryInfo.Ending.MOVED);
    }

    private void takeRecordedStop() {
        Change.QueryStopped recorded = subscription.view().catalog().stop(life.id());
        if (recorded != null) {
            onStop(recorded.stop());
        }
    }

    /** Whether it was dropped with work still to do, which was then not done. */
    private boolean wasAbandoned() {
        Change.QueryStopped recorded = subscription.view().catalog().stop(life.id());
        return stopped && recorded != null && recorded.time() >= life.endsAt();
    }

    private long lastPlace() {
        return stop == null ? life.endsAt() : Math.min(life.endsAt(), stop.at() - 1);
    }

    /** Every window through this time has been sent, or waits in the join to be released. */
    private long through() {
        long through = strands.isEmpty() ? after : Long.MAX_VALUE;
        for (Strand strand : strands) {
            through = Math.min(through, strand.through());
        }
        return through;
    }

    /** Where the first of the strands ends. */
    private long staysThrough() {
        return strands.stream()
                .mapToLong(strand -> strand.stay().through())
                .min()
                .orElse(Stay.STILL_THERE);
    }

    /** A split is dated in the past, but what the parent has given since is right, so the children go on from there. */
    private boolean hasOtherStays() {
        ShardMap map = subscription.view().shardMap();
        return map.hasForked(life.id())
                && !strands.isEmpty()
                && !map.at(life, through() + 1)
                        .equals(strands.stream().map(Strand::stay).toList());
    }

    private void beginLife() {
        Bookmark first = Bookmark.of(life, clientAfter, subscription.view());
        after = first.place();
        afterEnd = first.end();
        withheld = subscription.isForUser() && clientAfter <= life.givesEndsAfter()
                ? Stream.of(Lives.heldUpBefore(life, subscription.view()), Lives.withheldBy(life, subscription.view()))
                        .filter(Objects::nonNull)
                        .toList()
                : List.of();
        lastEnd = life.registration().takesOver() ? life.givesEndsAfter() : 0;
        if (subscription.view().shardMap().hasForked(life.id())) {
            // Where a line of several slices begins depends on the one before it.
            after = Math.max(subscription.view().losses().outsideLostEnds(after), life.givesAfter());
        }
    }

    void leaveLegs() {
        if (join != null) {
            join.release();
            join.discard();
            join = null;
        }
        after = through();
        strands.forEach(Strand::leaveLeg);
        strands = List.of();
    }
}
