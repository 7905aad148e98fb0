package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.RecentWrites;
import dev.millrace.cluster.results.ResultRoom;
import dev.millrace.cluster.results.ResultStore;
import dev.millrace.cluster.results.Unread;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's part in getting results to subscribers. Every method is called on the loop. */
public final class Delivery {
    /** A subscription ends when its node has been cut off from something that it needs for this long. */
    static final long CUT_OFF_MS = Ticks.CUT_OFF_MS;

    private static final long SURVEY_MS = 5_000;

    private final Environment environment;
    private final ResultStore.Host host;
    private final WorkQueue surveys;
    private final Ticks ticks;
    private final Feeds feeds;
    private final Publisher publisher;
    private final Subscriptions subscriptions;

    /** They outlast the stores, so that a shard which leaves and returns is deleted before it is loaded. */
    private final Map<String, WorkQueue> diskQueues = new HashMap<>();

    public Delivery(Environment environment, Messenger messenger, Ticks ticks) {
        this.environment = environment;
        host = new ResultStore.Host(
                environment,
                messenger,
                ticks.view(),
                new ResultRoom(environment),
                new RecentWrites(environment, ticks.view()),
                new Unread(ticks.view()));
        surveys = environment.newIoQueue();
        environment.loop().every(SURVEY_MS, this::survey);
        this.ticks = ticks;
        feeds = new Feeds(environment, messenger, ticks);
        publisher = new Publisher(environment, messenger, span -> feeds.onSpan(messenger.address(), span));
        subscriptions = new Subscriptions(environment, messenger, ticks, feeds);
        ticks.addListener(subscriptions);
    }

    /** Call it when this node is, or becomes, a replica of the shard. It keeps what the disk has. */
    public ShardResults open(ShardId shard) {
        ResultStore store = new ResultStore(shard, host, diskQueue(shard.toString(), shard.isForked()));
        HostedShard hosted = new HostedShard(shard, store, publisher, ticks.view(), environment.timings());
        publisher.add(shard, hosted);
        return hosted;
    }

    /** Deletes the results of shards that moved away or were retired while this node was down. */
    public void discardOthers(Set<ShardId> hosted) {
        Set<ShardId> kept = Set.copyOf(hosted);
        surveys.submit(() -> ResultStore.namesOn(environment.disk()), names -> {
            Set<String> wanted = Stream.concat(kept.stream(), publisher.hosted().stream())
                    .map(ShardId::toString)
                    .collect(Collectors.toSet());
            names.stream()
                    .filter(name -> !wanted.contains(name))
                    .forEach(name -> ResultStore.delete(name, environment, diskQueue(name, true)));
        });
        survey();
    }

    public StepCounts closeCounts() {
        return feeds.counts();
    }

    public StepCounts deliverCounts() {
        return subscriptions.counts();
    }

    /** See {@link RecentWrites#hogs}. */
    public long[] diskHogs() {
        return host.writes().hogs();
    }

    /** See {@link RecentWrites#hogBytes}. */
    public long diskHogBytes() {
        return host.writes().hogBytes();
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void subscribe(List<Cursor> cursors, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        ticks.answerAfterFreshTick(
                () -> subscriptions.subscribe(cursors, subscriber, reply), reply::completeExceptionally);
    }

    /** See {@link SubscribersHomes#choose}. */
    public String homeOfSubscriber(int sentOn) {
        return subscriptions.homeOfSubscriber(sentOn);
    }

    /** See {@link Subscriptions#passDeleted}. */
    public void passDeleted(Name query, long after, LongConsumer then) {
        subscriptions.passDeleted(query, after, then);
    }

    /** See {@link Subscriptions#passNextDeleted}. */
    public void passNextDeleted(Name query, long after, LongConsumer then) {
        subscriptions.passNextDeleted(query, after, then);
    }

    /** What an operator should know, in plain sentences. */
    public List<String> problems() {
        List<String> problems = new ArrayList<>(publisher.problems());
        if (!environment.diskAccount().hasRoom(DiskUse.RESULTS, 0)
                && !publisher.hosted().isEmpty()) {
            problems.add(
                    "Its results wait, since its disk is full. Free some space, or DROP and PURGE the largest queries.");
        }
        return problems;
    }

    /** A node with no view cannot tell what its disk should keep. */
    private void survey() {
        host.writes().forgetQuiet();
        if (ticks.view().tickIndex() > 0 && surveys.size() == 0) {
            surveys.run(environment.diskAccount()::survey, () -> {});
        }
    }

    private WorkQueue diskQueue(String shardName, boolean inBackground) {
        return diskQueues.computeIfAbsent(
                shardName, name -> inBackground ? environment.newBackgroundIoQueue() : environment.newIoQueue());
    }
}
