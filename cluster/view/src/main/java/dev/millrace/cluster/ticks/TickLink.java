package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicksToo;
import dev.millrace.cluster.ticks.TreeMessages.NoNews;
import dev.millrace.cluster.ticks.TreeMessages.OtherLog;
import dev.millrace.cluster.ticks.TreeMessages.TickRun;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
import dev.millrace.cluster.view.Chain;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Topology;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's place in the tree: it keeps the view, follows a parent, and serves its own children. */
public final class TickLink implements Ticks {
    private static final Codec<Tick> TICKS = Codec.of(Tick.class);
    private static final long FRESH_WITHIN_MS = 1000;

    /** Makes the report that goes with a heartbeat. */
    public interface Reporter {
        NodeReport report(long startId, boolean joining);
    }

    private final Environment environment;
    private final Messenger messenger;
    private final Root root;
    private final long startId;
    private final ClusterView view = new ClusterView();
    private final RecentTicks recent;
    private final OwnTicks own;
    private final WithheldTicks withheld = new WithheldTicks();
    private final Children children;
    private final ParentLink parent;
    private final Submissions submissions;
    private final Uplink uplink;
    private final ViewDownload download;
    private final List<Listener> listeners = new ArrayList<>();
    private @Nullable String hintedLeader;
    private long advancedAtMs;
    private boolean inDoubt;
    private boolean checkingDoubt;
    private long nextWholeViewAtMs = Long.MIN_VALUE;

    public TickLink(Environment environment, Messenger messenger, Root root, List<String> seeds) {
        this.environment = environment;
        this.messenger = messenger;
        this.root = root;
        own = new OwnTicks(environment.clock(), view, this::onConfirmed);
        startId = environment.random().nextLong();
        advancedAtMs = nowMs();
        recent = new RecentTicks(environment.memory().share(MemoryUse.TICKS));
        children = new Children(environment, messenger, view, recent, this::leader);
        submissions = new Submissions(environment.clock(), this::sendUp, this::syncAllowanceMs);
        ParentChoice choice = new ParentChoice(environment.address(), seeds, root, view, environment.clock());
        parent = new ParentLink(environment, messenger, this, choice, children, submissions);
        uplink = new Uplink(environment, messenger, root, view.topology(), parent::waysUp);
        download = new ViewDownload(environment.clock(), messenger, parent::onServed, this::onDownloaded);
        messenger.on(Upward.class, (from, message) -> passUp(message));
        messenger.on(FollowTicks.class, this::onFollow);
        messenger.on(FollowTicksToo.class, this::onFollowToo);
        messenger.on(OtherLog.class, (from, other) -> {
            if (other.refused().equals(Head.of(view))) {
                onOtherLog(other.head());
            }
        });
        messenger.on(TickRun.class, this::onRun);
        messenger.on(NoNews.class, (from, none) -> parent.onNoNews(from));
        messenger.on(WholeView.class, this::onWholeView);
    }

    /** Begins to follow a parent. Call it once every listener has been added. */
    public void start(Reporter reporter) {
        parent.start(reporter);
    }

    /** Drawn at random by this start of the node. */
    public long startId() {
        return startId;
    }

    /** A node that knows of no leader may be in no cluster yet, and must not bring strangers' requests into one. */
    private void passUp(Upward message) {
        if (leader() != null) {
            uplink.take(message);
        }
    }

    @Override
    public ClusterView view() {
        return view;
    }

    @Override
    public @Nullable Member self() {
        Member member = view.member(environment.address());
        return member != null && member.startId() == startId ? member : null;
    }

    @Override
    public long silenceMs() {
        return nowMs() - advancedAtMs;
    }

    @Override
    public long cutOffMs() {
        long allowanceMs = syncAllowanceMs();
        return allowanceMs > 0 && hearsFromAbove() ? CUT_OFF_MS + allowanceMs : CUT_OFF_MS;
    }

    /** Those that it waits for go on sending messages while their disks are slow. */
    private boolean hearsFromAbove() {
        String leader = leader();
        if (environment.address().equals(leader)) {
            return 2 * view.voters().stream().filter(this::hears).count()
                    > view.voters().size();
        }
        return (leader != null && hears(leader)) || parent.waysUp().stream().anyMatch(this::hears);
    }

    private boolean hears(String address) {
        return messenger.silenceMs(address) < CUT_OFF_MS;
    }

    private long syncAllowanceMs() {
        return environment.diskAccount().slowSyncs().allowanceMs(nowMs());
    }

    @Override
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public @Nullable Tick recent(long index) {
        return recent.has(index) ? recent.tick(index) : index <= own.confirmedThrough() ? root.unarchived(index) : null;
    }

    @Override
    public void submit(Submission submission, Consumer<Outcome> then) {
        hurry();
        submissions.submit(submission, then);
    }

    @Override
    public void vouch(Vouch vouch) {
        uplink.add(List.of(), List.of(), List.of(vouch));
    }

    @Override
    public void answerAfterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
        afterFreshTick(() -> environment.loop().contain(then, otherwise), otherwise);
    }

    @Override
    public void afterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
        submit(new Submission.Barrier(), outcome -> {
            if (outcome instanceof Outcome.Done) {
                then.run();
            } else {
                otherwise.accept(
                        new MillraceException(ErrorCode.UNAVAILABLE, "this node cannot reach the cluster's leader"));
            }
        });
    }

    /** Whether ticks are coming now. Those that follow a silence may have waited in a socket, so they count only after a round trip. */
    public boolean isCurrent() {
        return self() != null && silenceMs() < FRESH_WITHIN_MS && !inDoubt;
    }

    @Override
    public void hurry() {
        parent.hurry();
    }

    @Override
    public void reportSoon() {
        environment.loop().execute(parent::report);
    }

    /** The report goes ahead of any later submission. */
    public void reportNow() {
        parent.reportNow();
    }

    /** Call it when Raft has another leader or term, so that submissions find their way at once. */
    public void check() {
        if (environment.address().equals(root.leader())) {
            children.adopt(view.topology().active().stream()
                    .filter(member -> member.up()
                            && (view.topology().tree().parentOf(member) == null
                                    || view.topology().isRelay(member)))
                    .map(Member::address)
                    .filter(address -> !address.equals(environment.address()))
                    .toList());
        }
        if (root.leader() != null) {
            parent.onLeaderElected();
        }
        parent.check();
    }

    /** The leader as far as this node knows, which may be out of date. */
    public @Nullable String leader() {
        String fromRaft = root.leader();
        return fromRaft != null ? fromRaft : environment.address().equals(hintedLeader) ? null : hintedLeader;
    }

    /** Takes a tick from this node's own sequencer, whose view is used if this one has fallen behind it. */
    public void offer(Tick tick, long checksumBefore, ClusterView sequencerView, boolean leads) {
        parent.onLeaderInReach();
        if (differsFrom(Head.of(sequencerView))) {
            boolean ofOneProposal =
                    recent.has(tick.index()) && recent.head(tick.index()).time() == tick.time();
            throw ofOneProposal ? OtherHistory.ofSequencer(tick.index()) : OtherHistory.ofView(view.time());
        }
        own.add(tick, checksumBefore, sequencerView, leads);
    }

    /** The leader's word on a tick that this node's sequencer has made too. */
    public void confirm(long index, long checksum) {
        if (!own.confirm(index, checksum)) {
            throw OtherHistory.ofSequencer(index);
        }
    }

    private void onConfirmed(OwnTicks.Made made) {
        Tick tick = made.tick();
        if (tick.index() == view.tickIndex() + 1) {
            if (made.checksumBefore() != view.checksum()) {
                throw OtherHistory.ofView(view.time());
            }
            advance(List.of(tick), List.of(TICKS.encode(tick)), new long[] {
                made.head().checksum()
            });
        } else if (tick.index() > view.tickIndex() && made.whole() != null) {
            replaceView(made.whole());
        }
    }

    /** Whether the head is certainly of another log than the view. Times rise with indexes. */
    private boolean differsFrom(Head head) {
        int order = Long.compare(head.index(), view.tickIndex());
        return Long.compare(head.time(), view.time()) != order
                || view.losses().hasNoTickAt(head.time())
                || (order == 0 && head.checksum() != view.checksum())
                || (recent.has(head.index()) && !head.equals(recent.head(head.index())));
    }

    /** Of two logs, the one that stands still is the one that the voters have lost. A voter asks only its own sequencer. */
    private void onOtherLog(Head theirs) {
        if (theirs.time() > view.time() && !root.holdsVote()) {
            throw OtherHistory.ofView(view.time());
        }
    }

    /** See {@link OwnTicks}. */
    private boolean mayReach(long index) {
        return !root.holdsVote() || own.isOvertaken() || index <= root.loggedThrough();
    }

    private void onFollow(String from, FollowTicks follow) {
        if (differsFrom(follow.head())) {
            onOtherLog(follow.head());
            messenger.send(from, new OtherLog(follow.head(), Head.of(view)));
            return;
        }
        if (!from.equals(environment.address())) {
            children.onFollow(from, follow);
            if (follow.eager()) {
                parent.hurry();
            }
        }
        passUp(new Upward(0, List.of(), List.of(follow.report()), List.of()));
    }

    private void onFollowToo(String from, FollowTicksToo follow) {
        if (self() != null && !differsFrom(follow.head())) {
            children.onFollowToo(from, follow.head());
        }
    }

    private void onRun(String from, TickRun run) {
        if (differsFrom(run.head())) {
            onOtherLog(run.head());
            return;
        }
        boolean isNews = run.head().index() > view.tickIndex();
        if (root.holdsVote()) {
            own.hear(run.head());
        }
        if (mayReach(run.head().index())) {
            take(from, withheld.release(run, view.tickIndex() + 1));
            return;
        }
        withheld.keep(run, view.tickIndex() + 1);
        if (parent.is(from)) {
            parent.onServed();
        }
        if (isNews) {
            hintedLeader = run.leader();
            parent.onNews(from);
        }
    }

    private void take(String from, TickRun run) {
        long known = view.tickIndex() + 1 - run.firstIndex();
        if (known >= 0 && parent.is(from)) {
            parent.onServed();
        }
        if (known < 0) {
            if (parent.is(from)) {
                parent.rewind();
            } else if (from.equals(run.leader())) {
                hintedLeader = from;
                parent.onNews(from);
            }
        } else if (known < run.ticks().size()) {
            List<Bytes> news = run.ticks().subList((int) known, run.ticks().size());
            List<Tick> ticks = news.stream().map(TICKS::decode).toList();
            long[] checksums = Chain.along(view.checksum(), ticks);
            if (checksums[checksums.length - 1] != run.head().checksum()) {
                onOtherLog(run.head());
                return;
            }
            hintedLeader = run.leader();
            boolean hadStopped = silenceMs() > Topology.IDLE_TICK_MS + parent.graceMs() / 2;
            advance(ticks, news, checksums);
            if (hadStopped) {
                // The way was broken somewhere above, and may have been when this node last tried it.
                submissions.resendAll();
            }
            parent.onNews(from);
            parent.reviewWayUp(ticks.get(ticks.size() - 1).receipts().size());
        }
    }

    /** While it waited for the first, this node may have asked others too. To decode each would keep it behind. */
    private void onWholeView(String from, WholeView whole) {
        // A former parent may think this node far behind. To jump a tick for that would cost it its open partials.
        boolean needless = !parent.is(from)
                && (nowMs() < nextWholeViewAtMs || silenceMs() <= Topology.IDLE_TICK_MS + parent.graceMs());
        if (whole.tickIndex() > view.tickIndex() && !needless && mayReach(whole.tickIndex())) {
            download.begin(from, whole);
        }
    }

    private void onDownloaded(ClusterView.Snapshot snapshot) {
        boolean isLater = snapshot.tickIndex() > view.tickIndex() && snapshot.time() > view.time();
        if (isLater && !view.losses().hasNoTickAt(snapshot.time()) && mayReach(snapshot.tickIndex())) {
            replaceView(snapshot);
            parent.onServed();
            nextWholeViewAtMs = nowMs() + Children.WHOLE_VIEW_GAP_MS;
        }
    }

    /** Children are served first, since the listeners may take a while. */
    private void advance(List<Tick> ticks, List<Bytes> encoded, long[] checksums) {
        for (int i = 0; i < ticks.size(); i++) {
            Tick tick = ticks.get(i);
            view.apply(tick);
            view.apply(new Change.Chained(checksums[i]));
            recent.add(tick, encoded.get(i), checksums[i]);
            noteProgress();
            if (i == ticks.size() - 1) {
                children.pushNews();
            }
            listeners.forEach(listener -> listener.onTick(tick));
            submissions.onTick(tick);
            noteIncarnation();
        }
    }

    private void replaceView(ClusterView.Snapshot snapshot) {
        parent.onServed();
        long timeBefore = view.time();
        view.restore(snapshot);
        if (view.losses().hasNoTickAt(timeBefore)) {
            throw OtherHistory.ofView(timeBefore);
        }
        recent.restartAt(view.tickIndex() + 1);
        noteProgress();
        listeners.forEach(Listener::onViewReplaced);
        submissions.giveUpOnSent();
        noteIncarnation();
    }

    private void noteProgress() {
        inDoubt |= silenceMs() >= FRESH_WITHIN_MS;
        advancedAtMs = nowMs();
        parent.onProgress();
        if (inDoubt && !checkingDoubt && self() != null) {
            checkingDoubt = true;
            environment.loop().execute(this::checkDoubt);
        }
    }

    private void checkDoubt() {
        long askedAtMs = nowMs();
        submit(new Submission.Barrier(), outcome -> {
            checkingDoubt = false;
            inDoubt = !(outcome instanceof Outcome.Done) || nowMs() - askedAtMs >= FRESH_WITHIN_MS;
        });
    }

    private void noteIncarnation() {
        Member self = self();
        submissions.setIncarnation(self == null ? null : self.incarnation());
    }

    private void sendUp(List<Envelope> envelopes) {
        uplink.add(envelopes, List.of(), List.of());
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
