package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/** One subscription: its names, the legs that bring their windows, and its progress. */
final class OpenSubscription implements Subscription {
    private static final int SMALLEST_PAGE_BYTES = 1 << 10;
    private static final int PAGE_BYTES_PER_QUERY = 128;
    private static final int LARGEST_PAGE_BYTES = 1 << 20;

    private final Subscriptions all;
    private final Loop loop;
    private final ClusterView view;
    private final Allowance allowance;
    private final LineOutbox outbox;
    private final List<Track> tracks = new ArrayList<>();
    private final Legs legs;
    private final Legs twinLegs;
    private final LateNotices lateNotices;
    private final StreamNotices streamNotices;
    /** Those with a Stopped or Ended line to come, or a new life or stay to begin. */
    private final Set<Track> ending = new LinkedHashSet<>();

    private final boolean isForUser;
    private final boolean hasCursorFromNow;
    private final Progress progress;
    private final AwaitedNames awaited;
    private final long followingBytes;

    /** So many of the tracks follow the catalog, and have their legs. Progress stands still until all do. */
    private int begun;

    /** Whether a name has a new life, which a progress line must tell before any of its windows. */
    private boolean owesLives;

    private boolean mayHavePausedLegs;
    private boolean started;
    private boolean closed;

    /** Each of the starts must then be given to {@link #addTrack}. */
    OpenSubscription(
            Subscriptions all,
            Environment environment,
            ClusterView view,
            List<Start> starts,
            AwaitedNames awaited,
            Subscriber subscriber,
            long followingBytes) {
        this.followingBytes = followingBytes;
        this.awaited = awaited;
        this.all = all;
        isForUser = subscriber.isUser();
        loop = environment.loop().ahead();
        this.view = view;
        allowance = all.newAllowance();
        legs = new Legs(strands -> all.newLeg(this, strands));
        twinLegs = new Legs(strands -> all.newLeg(this, strands));
        outbox = new LineOutbox(
                subscriber,
                environment,
                allowance,
                all.gathering(),
                (request, then) -> all.reader().read(request, then, this::fail),
                this::resumeLegs,
                this::abort);
        lateNotices = new LateNotices(this, all.followers(), twinLegs);
        streamNotices = new StreamNotices(view, tracks, outbox::add);
        hasCursorFromNow = starts.stream().anyMatch(Start::fromNow);
        progress = new Progress(
                view,
                tracks,
                starts,
                isForUser && !hasCursorFromNow,
                lateNotices::takeProgress,
                streamNotices::witness);
    }

    void addTrack(Start start, UnaryOperator<QueryInfo> spelling) {
        Track track = new Track(this, start, spelling);
        tracks.add(track);
        if (isForUser) {
            progress.nameLifeOf(track);
            lateNotices.add(track, start);
            streamNotices.noteWitness(track, start.cursor().witness());
        }
    }

    @Override
    public void start() {
        later(() -> {
            if (started || closed) {
                return;
            }
            started = true;
            all.add(this);
            if (awaited.anyIsBack(view.catalog())) {
                sendAwayToResume();
                return;
            }
            if (hasCursorFromNow || progress.isMeasured() || tracks.stream().anyMatch(Track::isMistaken)) {
                outbox.add(progress.opening());
            }
            sendGoingOn(awaited.followedAgain());
            if (!isForUser || streamNotices.catchUp()) {
                beginAll();
            } else {
                all.instalments().finish(this::catchesUp, this::beginAll);
            }
        });
    }

    @Override
    public void askForProgress() {
        later(() -> {
            if (started && !closed) {
                beat();
            }
        });
    }

    @Override
    public void cancel() {
        loop.execute(() -> {
            outbox.close(null);
            close();
        });
    }

    List<Track> tracks() {
        return tracks;
    }

    /** What it takes of the {@link FollowingRoom}. */
    long followingBytes() {
        return followingBytes;
    }

    Set<String> awaitedKeys() {
        return awaited.forgotten();
    }

    void sendAwayToResume() {
        fail(new MillraceException(
                ErrorCode.UNAVAILABLE, "a name that had ended has a query again; resume to follow it"));
    }

    boolean isForUser() {
        return isForUser;
    }

    Allowance allowance() {
        return allowance;
    }

    void send(ResultLine line) {
        tellOfStalls();
        outbox.add(line);
    }

    /** A cursor rests from this line until its name has another life, so it must know its own by then. */
    void sendEnd(Track track, ResultLine line) {
        if (isForUser && track.owesLife()) {
            send(progress.again(List.of()));
        }
        send(line);
    }

    /** If the parts have no rows, the line that tells of their loss begins no earlier than {@code lostFrom}. */
    void sendWindow(QueryInfo life, List<WindowPart> parts, long lostFrom) {
        if (lateNotices.releasePosition()) {
            send(progress.again(List.of()));
        }
        StoredWindow first = parts.get(0).window();
        int rowCount = 0;
        long length = 0;
        long start = first.end() - life.sizeMs();
        boolean gap = false;
        boolean isStrong = false;
        for (WindowPart part : parts) {
            StoredWindow window = part.window();
            WindowNote note = window.note();
            if (note != null) {
                gap |= note.gap();
                isStrong |= note.gap() && !note.isWeak();
            }
            // A loss may span several windows, so one that has rows knows its start better.
            if (rowCount == 0) {
                long own = note == null ? first.end() - life.sizeMs() : note.start();
                start = window.rowCount() > 0 || window.equals(first) ? own : Math.max(start, own);
            }
            rowCount += window.rowCount();
            length += window.length();
        }
        boolean isWeak = gap && !isStrong && !isForUser;
        gap |= isForUser
                && start < view.derived().doubtedBefore(life.registration().streamId());
        if (rowCount == 0) {
            if (start <= 0
                    && life.measured() != null
                    && first.place() > view.rulesChangedAt(Level6.LOST_LINES_BEGIN_WITH_THEIR_QUERY)) {
                // The loss came before its shard knew the stream's watermark.
                start = Math.max(start, life.givesEndsAfter() - life.sizeMs());
            }
            send(new ResultLine.Lost(life, Math.max(start, lostFrom), first.end(), isWeak));
        } else if (parts.size() == 1 && !allowance.fit(first).isStub()) {
            send(new ResultLine.Window(life, start, first.end(), gap, rowCount, first.body(), 0, isWeak));
        } else {
            send(new ResultLine.Window(life, start, first.end(), gap, rowCount, Bytes.EMPTY, length, isWeak));
            parts.stream()
                    .filter(part -> part.window().length() > 0)
                    .forEach(part -> outbox.addRows(new WindowPart(part.shard(), allowance.fit(part.window()))));
        }
    }

    void fail(MillraceException error) {
        outbox.close(new ResultLine.Failed(error));
        close();
    }

    /** Runs a step of this subscription alone. A bug in it ends only the subscription. */
    void contain(Runnable step) {
        loop.contain(step, this::abort);
    }

    /** For what such a step threw. */
    void onBug(RuntimeException thrown) {
        abort(loop.contained(thrown));
    }

    /** No line follows the error. It leaves its feeds on a later turn, since one of them may be going through its strands. */
    private void abort(MillraceException error) {
        outbox.close(new ResultLine.Failed(error));
        loop.execute(this::close);
    }

    private void later(Runnable step) {
        loop.execute(() -> contain(step));
    }

    /** Whether it keeps memory from others for a subscriber that does not read. */
    boolean isHoarding() {
        return outbox.isUnread() && allowance.isOverItsPart();
    }

    long unreadSinceMs() {
        return outbox.unreadSinceMs();
    }

    long waitingSinceMs() {
        return outbox.waitingSinceMs();
    }

    /** Whether to wait for the subscriber before fetching more. */
    boolean isBacklogged() {
        return isSlow() || outbox.bytes() >= allowance.bytes();
    }

    /** Whether it is to have no live windows either. */
    boolean isSlow() {
        return closed || outbox.isLate();
    }

    /** Every leg may have a page on its way, so they share the subscription's memory. */
    int pageBytes(int queries) {
        int least = Math.max(SMALLEST_PAGE_BYTES, PAGE_BYTES_PER_QUERY * queries);
        return Math.min(LARGEST_PAGE_BYTES, Math.max(least, allowance.bytes() / (legs.size() + twinLegs.size())));
    }

    /** Reads every name's lives from the catalog again. */
    void refresh() {
        if (awaited.anyIsBack(view.catalog())) {
            sendAwayToResume();
            return;
        }
        refresh(tracks.subList(0, begun));
    }

    ClusterView view() {
        return view;
    }

    /** Tells that these have a later query than the subscriber last heard of. */
    void sendGoingOn(List<String> names) {
        if (isForUser && !names.isEmpty()) {
            send(progress.again(names));
        }
    }

    void onLegPaused() {
        mayHavePausedLegs = true;
    }

    void onLivesChanged() {
        progress.onLivesChanged();
    }

    void onLifeBegun(Track track) {
        progress.onLifeBegun(track);
        nameLifeOf(track);
    }

    void onDoubtTold(Track track) {
        nameLifeOf(track);
    }

    /** The track has found a life that it did not know. No line may come behind progress, so one that begins there needs a new subscription. */
    void onNewLife(Track track, QueryInfo life) {
        if (!isForUser) {
            return;
        }
        long after = Math.max(progress.time(), Math.min(track.clientAfter(), Lives.passedBefore(life, view)));
        if (Lives.missedFrom(life, after, lateNotices.time(), view) == null) {
            streamNotices.onNewLife(track, life);
        } else {
            sendAwayToResume();
        }
    }

    void onRefreshed(Track track) {
        if (isForUser && !closed) {
            lateNotices.refresh(track);
        }
    }

    /** Sends the late notices that are whole, and says whether that is all of the track's life's through this time. */
    boolean hasToldNotices(Track track, long time) {
        return lateNotices.hasTold(track, time);
    }

    void watchForEnd(Track track) {
        ending.add(track);
        settleAtNextTick();
    }

    void settleAtNextTick() {
        all.settleAtNextTick(this);
    }

    /** Ends the lives whose windows have all been sent, and begins those that follow them. */
    void settle() {
        if ((ending.isEmpty() && !lateNotices.isBusy()) || closed) {
            return;
        }
        tellOfStalls();
        List<Track> candidates = List.copyOf(ending);
        for (Track track : candidates) {
            if (!track.settle()) {
                ending.remove(track);
            }
        }
        if (owesLives) {
            owesLives = false;
            send(progress.again(List.of()));
        }
        openLegs(candidates);
        // One that is behind its feeds settles after each page.
        if ((!ending.isEmpty() || lateNotices.isBusy()) && !isBacklogged()) {
            all.settleAtNextTick(this);
        }
    }

    /** Runs about every 100 ms. */
    void beat() {
        if (outbox.isLate()) {
            legs.detach();
            twinLegs.detach();
            return;
        }
        settle();
        if (begun < tracks.size()) {
            send(progress.again(List.of()));
            return;
        }
        long through = legs.through(view.time());
        long latestEnd = Long.MAX_VALUE;
        for (Track track : ending) {
            latestEnd = Math.min(latestEnd, track.holdsEndAt());
            through = Math.min(through, track.holdsProgressAt());
        }
        lateNotices.advance();
        lateNotices.releasePosition();
        // The empty windows of a lost end are told later than their own places.
        send(progress.reach(view.losses().outsideLostEnds(through), latestEnd));
    }

    private boolean catchesUp() {
        AtomicBoolean hasMore = new AtomicBoolean();
        contain(() -> hasMore.set(!closed && !streamNotices.catchUp()));
        return !hasMore.get();
    }

    private void beginAll() {
        all.instalments().run(tracks.size(), (from, to) -> contain(() -> begin(from, to)), () -> {});
    }

    private void begin(int from, int to) {
        if (!closed) {
            begun = to;
            tracks.subList(from, to).forEach(track -> all.followers().add(track.key(), track));
            refresh(tracks.subList(from, to));
        }
    }

    private void refresh(List<Track> some) {
        some.forEach(track -> track.refresh(view.catalog()));
        settle();
    }

    /** Before any line that a cursor could be taken from, and before any life is left behind. */
    private void tellOfStalls() {
        if (isForUser) {
            streamNotices.tellWhatIsDue();
        }
    }

    private void nameLifeOf(Track track) {
        if (isForUser) {
            progress.nameLifeOf(track);
            owesLives |= track.isMistaken();
        }
    }

    private void openLegs(List<Track> candidates) {
        List<Strand> strands = new ArrayList<>();
        candidates.forEach(track -> strands.addAll(closed ? List.of() : track.route()));
        if (!closed) {
            legs.open(strands);
            lateNotices.settle();
            resumeLegs();
        }
    }

    private void resumeLegs() {
        if (mayHavePausedLegs) {
            mayHavePausedLegs = false;
            legs.resume();
            twinLegs.resume();
        }
    }

    private void close() {
        boolean wasOpen = started && !closed;
        closed = true;
        if (wasOpen) {
            all.remove(this);
            all.instalments().run(begun, this::leave, () -> {});
        }
    }

    private void leave(int from, int to) {
        for (Track track : tracks.subList(from, to)) {
            all.followers().remove(track.key(), track);
            lateNotices.leave(track);
            track.leaveLegs();
        }
    }
}
