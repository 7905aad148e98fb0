package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.TickRun;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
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

    /** Makes the report that goes with a heartbeat. */
    public interface Reporter {
        NodeReport report(long startId, boolean joining);
    }

    private final Environment environment;
    private final Root root;
    private final long startId;
    private final ClusterView view = new ClusterView();
    private final RecentTicks recent;
    private final Children children;
    private final ParentLink parent;
    private final Submissions submissions;
    private final Uplink uplink;
    private final ViewDownload download;
    private final List<Listener> listeners = new ArrayList<>();
    private @Nullable String hintedLeader;
    private long advancedAtMs;
    private long nextWholeViewAtMs = Long.MIN_VALUE;

    public TickLink(Environment environment, Messenger messenger, Root root, List<String> seeds) {
        this.environment = environment;
        this.root = root;
        startId = environment.random().nextLong();
        advancedAtMs = nowMs();
        recent = new RecentTicks(environment.memory().share(MemoryUse.TICKS));
        children = new Children(environment, messenger, view, recent, this::leader);
        submissions = new Submissions(environment.clock(), this::sendUp);
        ParentChoice choice = new ParentChoice(environment.address(), seeds, root, view, environment.clock());
        parent = new ParentLink(environment, messenger, this, choice, children, submissions);
        uplink = new Uplink(environment, messenger, root, view.topology(), parent::address);
        download = new ViewDownload(messenger, parent::onServed, this::onDownloaded);
        messenger.on(Upward.class, (from, message) -> passUp(message));
        messenger.on(FollowTicks.class, (from, follow) -> {
            if (!from.equals(environment.address())) {
                children.onFollow(from, follow);
            }
            passUp(new Upward(0, List.of(), List.of(follow.report())));
        });
        messenger.on(TickRun.class, this::onRun);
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
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public @Nullable Tick recent(long index) {
        return recent.has(index) ? recent.tick(index) : root.unarchived(index);
    }

    @Override
    public void submit(Submission submission, Consumer<Outcome> then) {
        hurry();
        submissions.submit(submission, then);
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

    /** Asks for each tick at once for a while, because this node has work that waits on them. */
    public void hurry() {
        parent.hurry();
    }

    /** Call it when Raft has another leader or term, so that submissions find their way at once. */
    public void check() {
        if (environment.address().equals(root.leader())) {
            children.adopt(view.topology().active().stream()
                    .filter(member -> member.up() && view.topology().tree().parentOf(member) == null)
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
    public void offer(Tick tick, ClusterView sequencerView) {
        parent.onLeaderInReach();
        if (tick.index() == view.tickIndex() + 1) {
            advance(List.of(tick), List.of(TICKS.encode(tick)));
        } else if (tick.index() > view.tickIndex()) {
            replaceView(sequencerView.snapshot());
        }
    }

    private void onRun(String from, TickRun run) {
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
            hintedLeader = run.leader();
            List<Bytes> news = run.ticks().subList((int) known, run.ticks().size());
            boolean hadStopped = silenceMs() > Topology.IDLE_TICK_MS + parent.graceMs() / 2;
            advance(news.stream().map(TICKS::decode).toList(), news);
            if (hadStopped) {
                // The way was broken somewhere above, and may have been when this node last tried it.
                submissions.resendAll();
            }
            parent.onNews(from);
        }
    }

    /** While it waited for the first, this node may have asked others too. To decode each would keep it behind. */
    private void onWholeView(String from, WholeView whole) {
        // A former parent may think this node far behind. To jump a tick for that would cost it its open partials.
        boolean needless = !parent.is(from)
                && (nowMs() < nextWholeViewAtMs || silenceMs() <= Topology.IDLE_TICK_MS + parent.graceMs());
        if (whole.tickIndex() > view.tickIndex() && !needless) {
            download.begin(from, whole);
        }
    }

    private void onDownloaded(ClusterView.Snapshot snapshot) {
        if (snapshot.tickIndex() > view.tickIndex()) {
            replaceView(snapshot);
            parent.onServed();
            nextWholeViewAtMs = nowMs() + Children.WHOLE_VIEW_GAP_MS;
        }
    }

    /** Children are served first, since the listeners may take a while. */
    private void advance(List<Tick> ticks, List<Bytes> encoded) {
        for (int i = 0; i < ticks.size(); i++) {
            Tick tick = ticks.get(i);
            view.apply(tick);
            recent.add(tick, encoded.get(i));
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
        view.restore(snapshot);
        recent.restartAt(view.tickIndex() + 1);
        noteProgress();
        listeners.forEach(Listener::onViewReplaced);
        submissions.giveUpOnSent();
        noteIncarnation();
    }

    private void noteProgress() {
        advancedAtMs = nowMs();
        parent.onProgress();
    }

    private void noteIncarnation() {
        Member self = self();
        submissions.setIncarnation(self == null ? null : self.incarnation());
    }

    private void sendUp(List<Envelope> envelopes) {
        uplink.add(envelopes, List.of());
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
