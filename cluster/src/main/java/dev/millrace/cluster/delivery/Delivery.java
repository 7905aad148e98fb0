package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ResultStore;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.MillraceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's part in getting results to subscribers. Every method is called on the loop. */
public final class Delivery {
    /** A subscription ends when its node has been cut off from something that it needs for this long. */
    static final long CUT_OFF_MS = Ticks.CUT_OFF_MS;

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final Publisher publisher;
    private final Subscriptions subscriptions;

    /** They outlast the stores, so that a shard which leaves and returns is deleted before it is loaded. */
    private final Map<ShardId, WorkQueue> diskQueues = new HashMap<>();

    public Delivery(Environment environment, Messenger messenger, Ticks ticks, long unused) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        Feeds feeds = new Feeds(environment, messenger, ticks.view());
        publisher = new Publisher(environment, messenger, span -> feeds.onSpan(messenger.address(), span));
        subscriptions = new Subscriptions(environment, messenger, ticks, feeds);
        ticks.addListener(subscriptions);
    }

    /** Call it when this node is, or becomes, a replica of the shard. It keeps what the disk has. */
    public ShardResults open(ShardId shard) {
        ResultStore store = new ResultStore(shard, environment, messenger, ticks.view(), diskQueue(shard));
        HostedShard hosted = new HostedShard(
                shard, store, publisher, !ticks.view().shardMap().keysOf(shard).isAll());
        publisher.add(shard, hosted);
        return hosted;
    }

    /** Deletes the results of shards that moved away while this node was down. */
    public void discardOthers(Set<ShardId> hosted) {
        for (ShardId shard : ticks.view().shards()) {
            if (!hosted.contains(shard) && !publisher.hosts(shard)) {
                ResultStore.delete(shard, environment.disk(), diskQueue(shard));
            }
        }
    }

    /** The reply fails only with a {@link MillraceException}. */
    public void subscribe(List<Cursor> cursors, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        ticks.afterFreshTick(() -> subscriptions.subscribe(cursors, subscriber, reply), reply::completeExceptionally);
    }

    public boolean hasSubscribers() {
        return subscriptions.anyIsOpen();
    }

    /** What an operator should know, in plain sentences. */
    public List<String> problems() {
        return publisher.problems();
    }

    private WorkQueue diskQueue(ShardId shard) {
        return diskQueues.computeIfAbsent(shard, id -> environment.newIoQueue());
    }
}
