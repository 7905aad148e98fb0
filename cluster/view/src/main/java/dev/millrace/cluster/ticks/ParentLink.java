package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicks;
import dev.millrace.cluster.ticks.TreeMessages.FollowTicksToo;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Races;
import dev.millrace.cluster.view.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows one parent at a time: sends it heartbeats that ask for ticks, and turns to another when it falls silent. While {@link Races} are
 * on, a busy child of a relay also has a second way in each direction, so that the relay's pauses cost it nothing.
 */
final class ParentLink {

    /** So many may well have failed together. After them the leader is probably missing, and there is no hurry. */
    private static final int PARENTS_TRIED_QUICKLY = 2;

    private static final int MOST_PATIENCE_DOUBLINGS = 3;
    /** Long enough for an election. A relay that has found no ticks by then may be cut off, where its children are not. */
    private static final long STAY_WITHOUT_NEWS_MS = 500;

    /** TCP sends a lost packet again after 200 ms. */
    private static final long SECOND_WAY_MS = 250;

    /** While a tick answers no more submissions than this, the leader can afford a message from each sender. */
    private static final int FEW_RECEIPTS = 128;

    private static final long STAY_EAGER_MS = 3000;
    private static final long LEAST_REWIND_GAP_MS = 40;

    /** A check that is this late was held up here, and the ticks may be waiting right behind it. */
    private static final long OWN_STALL_MS = 10;

    private final Environment environment;
    private final Messenger messenger;
    private final TickLink ticks;
    private final ClusterView view;
    private final ParentChoice choice;
    private final Children children;
    private final Submissions submissions;
    private final Races races;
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
    private long toldChildrenAtMs = Long.MIN_VALUE;
    private long secondWayUntilMs = Long.MIN_VALUE;
    private boolean goesStraightUp;
    private long oneWayUntilMs = Long.MIN_VALUE;
    private long checkDueAtMs;
    private long excusedUntilMs = Long.MIN_VALUE;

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
        races = new Races(view.topology(), messenger.headway());
        parent = environment.address();
        servedAtMs = followedSinceMs = heartbeatAtMs = rewoundAtMs = eagerUntilMs = nowMs();
    }

    void start(TickLink.Reporter nodeReporter) {
        reporter = nodeReporter;
        checkDueAtMs = nowMs();
        check();
    }

    boolean is(String address) {
        return address.equals(parent);
    }

    /** Where to send what is for the leader. The parent is first. */
    List<String> waysUp() {
        String second = nowMs() < secondWayUntilMs ? secondWayUp() : parent;
        return parent.equals(environment.address())
                ? List.of()
                : second.equals(parent) ? List.of(parent) : List.of(parent, second);
    }

    private String secondWayUp() {
        String leader = ticks.leader();
        return goesStraightUp && leader != null ? leader : choice.besides(parent);
    }

    /**
     * Ticks that come without this node's receipts show that a connection on the way up has stalled. Among hundreds one always has. In a
     * small cluster the likelier cause is busy cores, which a second way would make busier.
     */
    void reviewWayUp(int receiptsInTick) {
        long nowMs = nowMs();
        boolean isRacing = nowMs >= oneWayUntilMs && submissions.sinceBatchMs() < SECOND_WAY_MS && racesParent();
        boolean begins = nowMs >= secondWayUntilMs
                && (isRacing
                        || (submissions.batchWaitMs()
                                        > graceMs() - view.topology().tickPeriodMs()
                                && !view.topology().relays().isEmpty()));
        if (begins || isRacing) {
            secondWayUntilMs = nowMs + SECOND_WAY_MS;
            goesStraightUp = isRacing && receiptsInTick <= FEW_RECEIPTS;
        }
        if (begins) {
            // What is under way must not be overtaken.
            submissions.resendAll();
        }
    }

    private boolean racesParent() {
        return races.areOn() && !parent.equals(ticks.leader()) && isRelay(parent);
    }

    void hurry() {
        eagerUntilMs = nowMs() + STAY_EAGER_MS;
        if (!followingEagerly) {
            heartbeat(false);
            checkLater();
        }
    }

    /** Nothing takes a second way for a while, since it could overtake the report. */
    void reportNow() {
        secondWayUntilMs = Long.MIN_VALUE;
        oneWayUntilMs = nowMs() + Ticks.SUBMIT_WITHIN_MS;
        report();
    }

    void report() {
        heartbeat(false);
    }

    /** The parent has skipped ticks, and must go back for them. */
    void rewind() {
        if (nowMs() - rewoundAtMs > LEAST_REWIND_GAP_MS) {
            heartbeat(true);
        }
    }

    void onServed() {
        servedAtMs = nowMs();
    }

    void onNews(String from) {
        boolean isBack = choice.onNewsFrom(from);
        boolean hasNewLeader = !Objects.equals(ticks.leader(), followedLeader);
        // A relay may have failed with the last leader, so a new one does not excuse its silence.
        if (isBack || (hasNewLeader && !isRelay(parent))) {
            onServed();
        }
        if (isBack || hasNewLeader) {
            check();
        }
    }

    private boolean isRelay(String address) {
        Member member = view.member(address);
        return member != null && view.topology().isRelay(member);
    }

    /** Without this, every node would go round the relays and voters during each election. They leave at different times. */
    void onNoNews(String from) {
        long stayMs = STAY_WITHOUT_NEWS_MS
                + Math.floorMod(HashCommon.mix(environment.address().hashCode()), STAY_WITHOUT_NEWS_MS);
        if (is(from) && ticks.silenceMs() < stayMs) {
            onServed();
        }
    }

    void onProgress() {
        silentParents = 0;
    }

    /** The leader is a voter's natural parent. */
    void onLeaderInReach() {
        choice.endDetour();
        onServed();
    }

    /** It makes no tick until the voters have told it the time. It may be the last leader, which has restarted and knows nothing. */
    void onLeaderElected() {
        onLeaderInReach();
        followedLeader = null;
    }

    void check() {
        long nowMs = nowMs();
        if (nowMs - checkDueAtMs > OWN_STALL_MS && excusedUntilMs < Math.max(servedAtMs, followedSinceMs)) {
            excusedUntilMs = nowMs + OWN_STALL_MS;
        }
        boolean silent = nowMs >= silentAtMs();
        if (silent) {
            silentParents++;
            if (!parent.equals(environment.address())) {
                messenger.health().suspect(parent);
            }
            choice.giveUpOnParent(servedAtMs > followedSinceMs);
        }
        String leader = ticks.leader();
        String chosen = choice.parent(leader);
        boolean rerouted = !chosen.equals(parent) || !Objects.equals(leader, followedLeader);
        if (silent || !chosen.equals(parent) || (rerouted && chosen.equals(leader))) {
            followedSinceMs = nowMs;
        }
        parent = chosen;
        followedLeader = leader;
        if (silent || rerouted) {
            heartbeat(true);
        } else if (nowMs >= heartbeatAtMs) {
            heartbeat(false);
        }
        if (rerouted) {
            submissions.resendAll();
        } else {
            submissions.resendAfter(graceMs());
        }
        if (nowMs >= tellChildrenAtMs()) {
            toldChildrenAtMs = nowMs;
            children.sayThatThereIsNoNews();
        }
        checkLater();
    }

    /** Shortly before they would give up on this relay. */
    private long tellChildrenAtMs() {
        return !children.anyIsEager() || !isRelay(environment.address())
                ? Long.MAX_VALUE
                : Math.max(toldChildrenAtMs, nowMs() - ticks.silenceMs()) + Topology.IDLE_TICK_MS + graceMs() / 2;
    }

    /** Besides the gap between two pushes, a parent may be silent for this long. */
    long graceMs() {
        return messenger.health().patienceMs() + 2 * view.topology().tickPeriodMs();
    }

    private long silentAtMs() {
        long pushGapMs = Topology.IDLE_TICK_MS + (followingEagerly ? 0 : 2 * Children.IDLE_PUSH_GAP_MS);
        int doublings = Math.min(Math.max(0, silentParents - PARENTS_TRIED_QUICKLY), MOST_PATIENCE_DOUBLINGS);
        return Math.max(excusedUntilMs, Math.max(servedAtMs, followedSinceMs) + ((pushGapMs + graceMs()) << doublings));
    }

    private void checkLater() {
        nextCheck.cancel();
        if (reporter != null) {
            long nowMs = nowMs();
            long resendAtMs = submissions.isEmpty() ? Long.MAX_VALUE : nowMs + graceMs();
            checkDueAtMs = Math.max(
                    nowMs + 1,
                    Math.min(Math.min(resendAtMs, tellChildrenAtMs()), Math.min(heartbeatAtMs, silentAtMs())));
            nextCheck = environment.loop().schedule(checkDueAtMs - nowMs, this::check);
        }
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
        heartbeatAtMs = nowMs + view.topology().reportPeriodMs();
        if (rewind) {
            rewoundAtMs = nowMs;
        }
        Member self = ticks.self();
        NodeReport report = reporter.report(ticks.startId(), self == null || self.isLost());
        messenger.send(parent, new FollowTicks(Head.of(view), rewind, eager, report));
        if (eager && view.servesSecondParents() && racesParent()) {
            messenger.send(choice.besides(parent), new FollowTicksToo(Head.of(view)));
        }
    }

    private boolean wantsEachTickAtOnce(long nowMs) {
        Member self = ticks.self();
        Topology topology = view.topology();
        return self == null
                || nowMs < eagerUntilMs
                || topology.isOwner(self)
                || topology.isRelay(self)
                || view.voters().contains(self.address())
                || children.anyIsEager();
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
