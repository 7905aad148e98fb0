package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.runtime.Listening;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LastEnds;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** The subscriptions on this node: how they begin, and what ticks and time do to them. */
final class Subscriptions implements Ticks.Listener {
    private static final long RETRY_AFTER_MS = 1_000;

    /** A lone subscription may need this much whatever the share. Ended for it, a slow one would never get past a large window. */
    private static final long FEW_BYTES = 64 << 10;

    /** A subscription that is offered is started within this time, if ever. */
    private static final long START_MS = 1_000;

    private final Environment environment;

    private final Ticks ticks;
    private final ClusterView view;
    private final Feeds feeds;
    private final StoredReader reader;
    private final Instalments instalments;
    private final MemoryAccount.Share memory;
    private final FollowingRoom following;
    private final Set<OpenSubscription> open = new LinkedHashSet<>();
    private final Set<OpenSubscription> reserved = new HashSet<>();
    private final CatalogFollower.Index followers = new CatalogFollower.Index();
    private final Set<OpenSubscription> unsettled = new LinkedHashSet<>();
    private final Set<OpenSubscription> awaiting = new LinkedHashSet<>();
    private final Beats<OpenSubscription> beats;
    private final Listening listening;
    private final Headway headway;
    private final SubscribersHomes homes;

    /** Of users' subscriptions, as is the next. */
    private int userCount;

    private long trackCount;
    private long usersBegun;
    private long lastTickTime = Long.MAX_VALUE;
    private boolean slow;
    private boolean shedding;

    Subscriptions(Environment environment, Messenger messenger, Ticks ticks, Feeds feeds) {
        this.environment = environment;

        this.ticks = ticks;
        view = ticks.view();
        this.feeds = feeds;
        reader = new StoredReader(environment, messenger, view, feeds);
        instalments = new Instalments(environment);
        memory = environment.memory().share(MemoryUse.SUBSCRIBERS);
        following = new FollowingRoom(environment.memory());
        beats = new Beats<>(environment.loop(), environment.clock(), this::beat);
        listening = new Listening(environment.clock());
        headway = messenger.headway();
        homes = new SubscribersHomes(environment, view);
    }

    /** The view must be fresh. */
    void subscribe(List<Cursor> asked, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        AwaitedNames awaited = AwaitedNames.among(asked, view.catalog());
        List<Cursor> cursors = awaited.known();
        List<Start> starts;
        long bytes;
        try {
            starts = Start.resolve(cursors, view);
            bytes = subscriber.mayBeRefused()
                    ? FollowingRoom.bytesOf(starts, awaited.forgotten().size())
                    : 0;
            if (subscriber.mayBeRefused()) {
                checkRoomFor(starts.size() + awaited.forgotten().size(), bytes);
            }
        } catch (MillraceException e) {
            reply.completeExceptionally(e);
            return;
        }
        OpenSubscription subscription =
                new OpenSubscription(this, environment, view, starts, awaited, subscriber, bytes);
        // Until it is started, its room is only set aside, since whoever asked may have gone.
        following.take(bytes);
        var unused = reply.whenComplete((offered, refusal) ->
                environment.loop().execute(() -> environment.loop().schedule(START_MS, () -> release(subscription))));
        reserved.add(subscription);
        Namesakes namesakes = new Namesakes(asked);
        instalments.run(
                starts.size(),
                (from, to) -> unlessFailed(reply, () -> {
                    for (int index = from; index < to; index++) {
                        String name = cursors.get(index).name();
                        subscription.addTrack(starts.get(index), life -> namesakes.spell(life, name));
                    }
                }),
                () -> unlessFailed(reply, () -> offer(subscription, starts, reply)));
    }

    private void unlessFailed(CompletableFuture<Subscription> reply, Runnable step) {
        if (!reply.isDone()) {
            environment.loop().contain(step, reply::completeExceptionally);
        }
    }

    private void offer(OpenSubscription subscription, List<Start> starts, CompletableFuture<Subscription> reply) {
        if (subscription.isForUser()) {
            new RetentionCheck(view, reader, () -> reply.complete(subscription), reply::completeExceptionally)
                    .checkNext(starts);
        } else {
            reply.complete(subscription);
        }
    }

    /** Gives the cursor, moved past whatever the replicas have deleted. If they cannot tell, the read that follows will say why. */
    void passDeleted(Name query, long after, LongConsumer then) {
        pass(query, after, RetentionCheck::checkAll, then);
    }

    /** The same, but it passes no result of an earlier query that is still kept. */
    void passNextDeleted(Name query, long after, LongConsumer then) {
        pass(query, after, RetentionCheck::checkNext, then);
    }

    private void pass(Name query, long after, BiConsumer<RetentionCheck, List<Start>> how, LongConsumer then) {
        RetentionCheck check = new RetentionCheck(view, reader, () -> then.accept(after), refusal -> {
            if (refusal instanceof ResultsDeleted deleted
                    && deleted.throughEnd() > after
                    && deleted.throughEnd() != LastEnds.UNKNOWN) {
                pass(query, deleted.throughEnd(), how, then);
            } else {
                then.accept(after);
            }
        });
        how.accept(
                check,
                List.of(new Start(new Cursor(query.key(), after), view.catalog().lives(query), after, false)));
    }

    @Override
    public void onTick(Tick tick) {
        for (Lane lane : view.lanes()) {
            if (lane.epochStart(tick.time()) > lastTickTime) {
                environment.timings().reach(Timings.Stage.TICK, lane, lane.epochStart(tick.time()));
            }
        }
        lastTickTime = tick.time();
        shedIfSlow();
        shedIfStateNeedsRoom();
        if (open.isEmpty()) {
            return;
        }

        for (Change change : tick.changes()) {
            if (change instanceof Change.QueryCreated created && !awaiting.isEmpty()) {
                String key = created.query().name().key();
                awaiting.stream()
                        .filter(each -> each.awaitedKeys().contains(key))
                        .toList()
                        .forEach(OpenSubscription::sendAwayToResume);
            }
            for (long queryId : view.shardMap().queriesRoutedBy(change)) {
                QueryInfo query = view.catalog().query(queryId);
                if (query != null) {
                    followers
                            .of(query.name().key())
                            .forEach(follower ->
                                    follower.subscription().contain(() -> follower.refresh(view.catalog())));
                }
            }
        }
        if (!unsettled.isEmpty()) {
            List<OpenSubscription> due = List.copyOf(unsettled);
            unsettled.clear();
            due.forEach(each -> each.contain(each::settle));
        }
        feeds.onViewAdvanced();
    }

    @Override
    public void onViewReplaced() {
        List.copyOf(open).forEach(each -> each.contain(each::refresh));
        feeds.onViewAdvanced();
    }

    void add(OpenSubscription subscription) {
        release(subscription);
        open.add(subscription);
        if (!subscription.awaitedKeys().isEmpty()) {
            awaiting.add(subscription);
        }
        count(subscription, 1);
        usersBegun += subscription.isForUser() ? 1 : 0;
        beats.add(subscription);
    }

    void remove(OpenSubscription subscription) {
        open.remove(subscription);
        beats.remove(subscription);
        awaiting.remove(subscription);
        unsettled.remove(subscription);
        count(subscription, -1);
    }

    CatalogFollower.Index followers() {
        return followers;
    }

    void settleAtNextTick(OpenSubscription subscription) {
        unsettled.add(subscription);
    }

    Leg newLeg(OpenSubscription subscription, List<Strand> strands) {
        return new Leg(subscription, feeds.of(strands.get(0).stay().shard()), reader, strands);
    }

    Allowance newAllowance() {
        return new Allowance(memory, open::size, this::shedSoonIfOverdrawn);
    }

    Gathering gathering() {
        return feeds.gathering();
    }

    Instalments instalments() {
        return instalments;
    }

    StoredReader reader() {
        return reader;
    }

    /** Each is sent away only once: one that comes back may know no other node. */
    private void shedIfSlow() {
        Member self = ticks.self();
        boolean wasSlow = slow;
        slow = self != null && view.isSlow(self);
        if (slow
                && !wasSlow
                && view.topology().active().stream().anyMatch(other -> other.up() && !view.isSlow(other))) {
            List.copyOf(open)
                    .forEach(subscription -> subscription.fail(
                            new MillraceException(ErrorCode.UNAVAILABLE, "this node is slow; resume on another node")));
        }
    }

    /** Each subscription may hold a little whatever the share has left, so a crowd can overdraw it before any is found to be late. */
    private void shedSoonIfOverdrawn() {
        if (!shedding && isOverdrawn()) {
            shedding = true;
            environment.loop().execute(this::shedLongestWaiting);
        }
    }

    private void shedLongestWaiting() {
        Iterator<OpenSubscription> longestFirst = open.stream()
                .filter(each -> each.waitingSinceMs() < Long.MAX_VALUE
                        && each.allowance().isOverItsPart())
                .sorted(Comparator.comparingLong(OpenSubscription::unreadSinceMs)
                        .thenComparingLong(OpenSubscription::waitingSinceMs))
                .toList()
                .iterator();
        while (isOverdrawn() && longestFirst.hasNext()) {
            shed(longestFirst.next());
        }
        shedding = false;
    }

    private boolean isOverdrawn() {
        return memory.usedBytes()
                > memory.limitBytes() + 4 * environment.memory().indivisiblePieceBytes();
    }

    private static void shed(OpenSubscription subscription) {
        subscription.fail(new MillraceException(
                ErrorCode.OVERLOADED,
                "this subscriber is not reading, and this node has no more memory for it; resume when ready",
                RETRY_AFTER_MS));
    }

    private void release(OpenSubscription subscription) {
        if (reserved.remove(subscription)) {
            following.take(-subscription.followingBytes());
        }
    }

    /** The widest go first. */
    private void shedIfStateNeedsRoom() {
        if (following.isOverdrawn()) {
            Iterator<OpenSubscription> widestFirst = open.stream()
                    .filter(each -> each.followingBytes() > 0)
                    .sorted(Comparator.comparingLong(OpenSubscription::followingBytes)
                            .reversed())
                    .toList()
                    .iterator();
            while (following.isOverdrawn() && widestFirst.hasNext()) {
                widestFirst.next().fail(following.refusal());
            }
        }
    }

    private void count(OpenSubscription subscription, int step) {
        following.take(step * subscription.followingBytes());
        if (subscription.isForUser()) {
            userCount += step;
            trackCount += (long) step
                    * (subscription.tracks().size() + subscription.awaitedKeys().size());
        }
    }

    private void checkRoomFor(int names, long bytes) {
        if (userCount >= Limits.SUBSCRIPTIONS_PER_NODE || trackCount + names > Limits.FOLLOWED_QUERIES_PER_NODE) {
            throw new MillraceException(
                    ErrorCode.OVERLOADED,
                    "a node serves at most " + Limits.SUBSCRIPTIONS_PER_NODE + " subscriptions, to "
                            + Limits.FOLLOWED_QUERIES_PER_NODE + " queries in all; use another node",
                    RETRY_AFTER_MS);
        } else if (!following.hasRoomFor(bytes)) {
            throw following.refusal();
        }
    }

    /** The users' subscriptions that have begun here. */
    StepCounts counts() {
        return new StepCounts("deliver", usersBegun, 0, 0);
    }

    String homeOfSubscriber(int sentOn) {
        return homes.choose(sentOn, userCount, headway.spareShare() >= 1 && !slow && !isRobbed() && isHalfEmpty());
    }

    private boolean isRobbed() {
        Member self = ticks.self();
        return self != null && view.isRobbed(self);
    }

    private boolean isHalfEmpty() {
        return 2 * userCount <= Limits.SUBSCRIPTIONS_PER_NODE
                && 2 * trackCount <= Limits.FOLLOWED_QUERIES_PER_NODE
                && following.isHalfEmpty()
                && 2 * memory.usedBytes() <= memory.limitBytes();
    }

    private void beat(List<OpenSubscription> due) {
        boolean cutOff = listening.partOf(ticks.silenceMs()) >= ticks.cutOffMs();
        for (OpenSubscription subscription : due) {
            if (cutOff) {
                subscription.fail(new MillraceException(
                        ErrorCode.UNAVAILABLE, "this node has had no tick for 2 s; resume on another node"));
            } else if (memory.isFull() && memory.usedBytes() > FEW_BYTES && subscription.isHoarding()) {
                shed(subscription);
            } else {
                subscription.contain(subscription::beat);
            }
        }
    }
}
