package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.TickRun;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Roles;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's place in the tree: it keeps the view, follows a parent, and serves its own children. */
public final class TickLink implements Ticks {
    private static final Codec<Tick> TICKS = Codec.of(Tick.class);

    /** Besides the gap between two pushes, a parent may be silent for this long. */
    private static final long PARENT_GRACE_MS = 120;

    private static final int MOST_PATIENCE_DOUBLINGS = 3;
    private static final long STAY_EAGER_MS = 3000;
    private static final long EAGER_CHECK_GAP_MS = 40;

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
    private final Children children;
    private final ParentChoice parentChoice;
    private final Submissions submissions;
    private final Forwarder forwarder;
    private final List<Listener> listeners = new ArrayList<>();
    private @Nullable Reporter reporter;
    private Loop.Timer nextCheck = () -> {};
    private @Nullable String hintedLeader;
    private @Nullable String followedLeader;
    private String parent;
    private boolean followingEagerly;
    private int silentParents;
    private long advancedAtMs;
    /** A former parent goes on pushing for a while, so that ticks come is no sign that the present one lives. */
    private long parentServedAtMs;

    private long followedSinceMs;
    private long heartbeatAtMs;
    private long rewoundAtMs;
    private long eagerUntilMs;
    private long nextWholeViewAtMs = Long.MIN_VALUE;

    public TickLink(Environment environment, Messenger messenger, Root root, List<String> seeds, long memoryBytes) {
        this.environment = environment;
        this.messenger = messenger;
        this.root = root;
        startId = environment.random().nextLong();
        parent = environment.address();
        advancedAtMs = parentServedAtMs = followedSinceMs = heartbeatAtMs = rewoundAtMs = eagerUntilMs = nowMs();
        recent = new RecentTicks(memoryBytes / 16);
        children = new Children(environment, messenger, view, recent, this::leader);
        parentChoice = new ParentChoice(environment.address(), seeds, root, view, environment.clock());
        submissions =
                new Submissions(environment.clock(), all -> messenger.send(parent, new Upward(0, all, List.of())));
        forwarder = new Forwarder(environment.loop(), messenger, root, view.roles(), this::leader);
        messenger.on(Upward.class, (from, message) -> forwarder.take(message));
        messenger.on(FollowTicks.class, (from, follow) -> {
            if (!from.equals(environment.address())) {
                children.onFollow(from, follow);
            }
            passUp(follow.report());
        });
        messenger.on(TickRun.class, this::onRun);
        messenger.on(WholeView.class, this::onWholeView);
    }

    /** Begins to follow a parent. Call it once every listener has been added. */
    public void start(Reporter nodeReporter) {
        reporter = nodeReporter;
        checkAgainAndAgain();
    }

    /** Stops following until the next start. The view grows stale, as if this node were cut off. */
    public void stop() {
        reporter = null;
        nextCheck.cancel();
    }

    /** Drawn at random by this start of the node. */
    public long startId() {
        return startId;
    }

    /** Sends another node's report on towards the leader. */
    public void passUp(NodeReport report) {
        forwarder.take(new Upward(0, List.of(), List.of(report)));
    }

    /** For a node that is not following: the leader, and a node to get its first view from. */
    public void hint(@Nullable String leader, String firstParent) {
        hintedLeader = leader;
        parentChoice.suggest(firstParent);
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
        eagerUntilMs = nowMs() + STAY_EAGER_MS;
        if (!followingEagerly) {
            heartbeat(false);
        }
    }

    /** The leader as far as this node knows, which may be out of date. */
    public @Nullable String leader() {
        String fromRaft = root.leader();
        return fromRaft != null ? fromRaft : environment.address().equals(hintedLeader) ? null : hintedLeader;
    }

    /** Takes a tick from this node's own sequencer, whose view is used if this one has fallen behind it. */
    public void offer(Tick tick, ClusterView sequencerView) {
        // These ticks show that the leader, which is a voter's natural parent, is in reach.
        parentChoice.endDetour();
        parentServedAtMs = nowMs();
        if (tick.index() == view.tickIndex() + 1) {
            advance(List.of(tick), List.of(TICKS.encode(tick)));
        } else if (tick.index() > view.tickIndex()) {
            replaceView(sequencerView.snapshot());
        }
    }

    private void onRun(String from, TickRun run) {
        long known = view.tickIndex() + 1 - run.firstIndex();
        if (known >= 0 && from.equals(parent)) {
            parentServedAtMs = nowMs();
        }
        if (known < 0) {
            if (from.equals(parent) && nowMs() - rewoundAtMs > EAGER_CHECK_GAP_MS) {
                heartbeat(true);
            }
        } else if (known < run.ticks().size()) {
            hintedLeader = run.leader();
            List<Bytes> news = run.ticks().subList((int) known, run.ticks().size());
            advance(news.stream().map(TICKS::decode).toList(), news);
        }
    }

    /** While it waited for the first, this node may have asked others too. To decode each would keep it behind. */
    private void onWholeView(String from, WholeView whole) {
        // A former parent may think this node far behind. To jump a tick for that would cost it its open partials.
        boolean needless = !from.equals(parent) && (nowMs() < nextWholeViewAtMs || silenceMs() <= PARENT_GRACE_MS);
        if (whole.tickIndex() > view.tickIndex() && !needless) {
            replaceView(Codec.of(ClusterView.Snapshot.class).decode(whole.snapshot()));
            parentServedAtMs = nowMs();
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
        parentServedAtMs = nowMs();
        view.restore(snapshot);
        recent.restartAt(view.tickIndex() + 1);
        noteProgress();
        listeners.forEach(Listener::onViewReplaced);
        submissions.giveUpOnSent();
        noteIncarnation();
    }

    private void noteProgress() {
        advancedAtMs = nowMs();
        silentParents = 0;
    }

    private void noteIncarnation() {
        Member self = self();
        submissions.setIncarnation(self == null ? null : self.incarnation());
    }

    private void checkAgainAndAgain() {
        check();
        long gapMs = followingEagerly ? EAGER_CHECK_GAP_MS : Children.IDLE_PUSH_GAP_MS;
        nextCheck = environment.loop().schedule(gapMs, this::checkAgainAndAgain);
    }

    /** Also call it when Raft names another leader, so that submissions find their way at once. */
    public void check() {
        long nowMs = nowMs();
        long pushGapMs = view.roles().tickPeriodMs() + (followingEagerly ? 0 : 2 * Children.IDLE_PUSH_GAP_MS);
        long patienceMs = (pushGapMs + PARENT_GRACE_MS) << Math.min(silentParents, MOST_PATIENCE_DOUBLINGS);
        boolean silent = nowMs - Math.max(parentServedAtMs, followedSinceMs) > patienceMs;
        if (silent) {
            silentParents++;
            parentChoice.giveUpOnParent();
        }
        String leader = leader();
        String chosen = parentChoice.parent(leader);
        boolean rerouted = !chosen.equals(parent) || !Objects.equals(leader, followedLeader);
        parent = chosen;
        followedLeader = leader;
        if (silent || rerouted) {
            followedSinceMs = nowMs;
            heartbeat(true);
        } else if (nowMs >= heartbeatAtMs) {
            heartbeat(false);
        }
        submissions.resend(rerouted);
    }

    private void heartbeat(boolean rewind) {
        if (reporter == null) {
            return;
        }
        long nowMs = nowMs();
        boolean eager = wantsEachTickAtOnce(nowMs);
        if (eager && !followingEagerly) {
            followedSinceMs = nowMs;
        }
        followingEagerly = eager;
        heartbeatAtMs = nowMs + view.roles().reportPeriodMs() - EAGER_CHECK_GAP_MS;
        if (rewind) {
            rewoundAtMs = nowMs;
        }
        Member self = self();
        NodeReport report = reporter.report(startId, self == null || self.standing() == Member.Standing.LOST);
        messenger.send(parent, new FollowTicks(view.tickIndex() + 1, rewind, eager, report));
    }

    private boolean wantsEachTickAtOnce(long nowMs) {
        Member self = self();
        Roles roles = view.roles();
        return self == null
                || nowMs < eagerUntilMs
                || roles.relays().isEmpty()
                || roles.isOwner(self)
                || roles.isRelay(self)
                || view.voters().contains(self.address())
                || children.anyIsEager();
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
