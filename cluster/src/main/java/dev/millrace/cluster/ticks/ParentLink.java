package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.Upward;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Roles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows one parent at a time: sends it heartbeats that ask for ticks, and turns to another when it falls silent. */
final class ParentLink {
    /** Besides the gap between two pushes, a parent may be silent for this long. */
    static final long GRACE_MS = 120;

    private static final int MOST_PATIENCE_DOUBLINGS = 3;
    private static final long STAY_EAGER_MS = 3000;
    private static final long EAGER_CHECK_GAP_MS = 40;

    private final Environment environment;
    private final Messenger messenger;
    private final TickLink ticks;
    private final ClusterView view;
    private final ParentChoice choice;
    private final Children children;
    private final Submissions submissions;
    private TickLink.@Nullable Reporter reporter;
    private Loop.Timer nextCheck = () -> {};
    private String parent;
    private @Nullable String followedLeader;
    private boolean followingEagerly;
    private int silentParents;

    /** A former parent goes on pushing for a while, so that ticks come is no sign that the present one lives. */
    private long servedAtMs;

    private long followedSinceMs;
    private long heartbeatAtMs;
    private long rewoundAtMs;
    private long eagerUntilMs;

    ParentLink(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            ParentChoice choice,
            Children children,
            Submissions submissions) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        this.choice = choice;
        this.children = children;
        this.submissions = submissions;
        view = ticks.view();
        parent = environment.address();
        servedAtMs = followedSinceMs = heartbeatAtMs = rewoundAtMs = eagerUntilMs = nowMs();
    }

    void start(TickLink.Reporter nodeReporter) {
        reporter = nodeReporter;
        checkAgainAndAgain();
    }

    void stop() {
        reporter = null;
        nextCheck.cancel();
    }

    boolean is(String address) {
        return address.equals(parent);
    }

    void send(Upward message) {
        messenger.send(parent, message);
    }

    void suggest(String firstParent) {
        choice.suggest(firstParent);
    }

    void hurry() {
        eagerUntilMs = nowMs() + STAY_EAGER_MS;
        if (!followingEagerly) {
            heartbeat(false);
        }
    }

    /** The parent has skipped ticks, and must go back for them. */
    void rewind() {
        if (nowMs() - rewoundAtMs > EAGER_CHECK_GAP_MS) {
            heartbeat(true);
        }
    }

    void onServed() {
        servedAtMs = nowMs();
    }

    void onProgress() {
        silentParents = 0;
    }

    /** The leader is a voter's natural parent. */
    void onLeaderInReach() {
        choice.endDetour();
        onServed();
    }

    void check() {
        long nowMs = nowMs();
        long pushGapMs = view.roles().tickPeriodMs() + (followingEagerly ? 0 : 2 * Children.IDLE_PUSH_GAP_MS);
        long patienceMs = (pushGapMs + GRACE_MS) << Math.min(silentParents, MOST_PATIENCE_DOUBLINGS);
        boolean silent = nowMs - Math.max(servedAtMs, followedSinceMs) > patienceMs;
        if (silent) {
            silentParents++;
            choice.giveUpOnParent(servedAtMs > followedSinceMs);
        }
        String leader = ticks.leader();
        String chosen = choice.parent(leader);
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

    private void checkAgainAndAgain() {
        check();
        long gapMs = followingEagerly ? EAGER_CHECK_GAP_MS : Children.IDLE_PUSH_GAP_MS;
        nextCheck = environment.loop().schedule(gapMs, this::checkAgainAndAgain);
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
        Member self = ticks.self();
        NodeReport report = reporter.report(ticks.startId(), self == null || self.standing() == Member.Standing.LOST);
        messenger.send(parent, new FollowTicks(view.tickIndex() + 1, rewind, eager, report));
    }

    private boolean wantsEachTickAtOnce(long nowMs) {
        Member self = ticks.self();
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
