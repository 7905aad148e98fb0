package dev.millrace.simulator.delivery;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.workload.WholeWindows;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A {@link Delivery} on a fake machine, with its ticks and its shards' results taken from a {@link Script}. */
final class ScriptedNode implements Ticks {
    private static final long SAVE_MS = 1_000;

    final Machine machine;
    final Map<ShardId, ShardResults> shards = new LinkedHashMap<>();

    /** While set, the node gets no ticks. */
    boolean cutOff;
    /** It stays so many ticks behind. */
    int lagTicks;
    /** Shards that this node has stopped computing. */
    final Set<ShardId> stalled = new HashSet<>();

    private final Script script;

    private final Map<ShardId, Long> checkpoints = new HashMap<>();
    private final Map<ShardId, Long> computed = new HashMap<>();
    private final List<Listener> listeners = new ArrayList<>();
    private ClusterView view;
    private Environment environment;
    private Delivery delivery;
    private long tickAtMs;

    ScriptedNode(Machine machine, Script script, long memoryBytes) {
        this.machine = machine;
        this.script = script;
        machine.setMemory(memoryBytes, memoryBytes);
    }

    void start() {
        environment = machine.start();
        view = new ClusterView();
        view.restore(script.view.snapshot());
        listeners.clear();
        shards.clear();
        tickAtMs = environment.clock().steadyMs();
        delivery = new Delivery(environment, new Messenger(environment), this);
        machine.execute(() -> {
            hostShards();
            delivery.discardOthers(shards.keySet());
        });
        environment.loop().every(SAVE_MS, this::save);
    }

    /** As when the node has lost its own checkpoints, and takes another replica's. */
    void forgetCheckpoints() {
        checkpoints.clear();
    }

    CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber) {
        CompletableFuture<Subscription> reply = new CompletableFuture<>();
        machine.execute(() -> delivery.subscribe(cursors, new WholeWindows(subscriber), reply));
        return reply;
    }

    MemoryAccount.Share share(MemoryUse use) {
        return environment.memory().share(use);
    }

    long savedThrough() {
        return shards.values().stream()
                .mapToLong(ShardResults::savedThrough)
                .min()
                .orElse(0);
    }

    /** Takes a snapshot in place of the ticks that it has missed. */
    void replaceView() {
        view.restore(script.view.snapshot());
        listeners.forEach(Listener::onViewReplaced);
    }

    void catchUp() {
        if (cutOff) {
            return;
        }
        while (view.tickIndex() < script.ticks.size() - lagTicks) {
            Tick tick = script.ticks.get((int) view.tickIndex());
            view.apply(tick);
            tickAtMs = environment.clock().steadyMs();
            listeners.forEach(listener -> listener.onTick(tick));
        }
        hostShards();
        shards.forEach((shard, results) -> {
            long from = computed.get(shard);
            long to = shard.lane().epochStart(view.time());
            if (to > from && !stalled.contains(shard)) {
                computed.put(shard, to);
                results.append(from, to, script.results(shard, from, to, view.shardMap()), script.stops(shard, to));
            }
        });
    }

    private void hostShards() {
        Member self = view.member(machine.address());
        for (ShardId shard : Stream.concat(
                        Rig.SHARDS.stream(), view.shardMap().forks().stream().map(Fork::shard))
                .toList()) {
            boolean hosted = self != null && view.replicas(shard.partition()).contains(self.id());
            if (hosted && !shards.containsKey(shard)) {
                shards.put(shard, delivery.open(shard));
                long fresh = view.tickIndex() <= 1 ? 0 : shard.lane().epochStart(view.time());
                Fork fork = view.shardMap().fork(shard);
                if (fork != null) {
                    fresh = fork.edge();
                    shards.get(shard).append(0, fresh, ResultBlock.EMPTY, List.of());
                }
                computed.put(shard, checkpoints.getOrDefault(shard, fresh));
            } else if (!hosted && shards.containsKey(shard)) {
                shards.remove(shard).discard();
                checkpoints.remove(shard);
            }
        }
    }

    private void save() {
        shards.forEach((shard, results) -> {
            long through = computed.get(shard);
            results.save(() -> checkpoints.put(shard, through));
        });
    }

    @Override
    public ClusterView view() {
        return view;
    }

    @Override
    public Member self() {
        return view.member(machine.address());
    }

    @Override
    public long silenceMs() {
        return environment.clock().steadyMs() - tickAtMs;
    }

    @Override
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public Tick recent(long index) {
        return null;
    }

    @Override
    public void submit(Submission submission, Consumer<Outcome> then) {
        throw new AssertionError("delivery submits nothing");
    }

    @Override
    public void vouch(Vouch vouch) {}

    @Override
    public void afterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
        long committed = script.ticks.size();
        environment.loop().schedule(2 * Script.TICK_MS, () -> {
            if (view.tickIndex() > committed) {
                then.run();
            } else {
                otherwise.accept(new MillraceException(ErrorCode.UNAVAILABLE, "no tick"));
            }
        });
    }
}
