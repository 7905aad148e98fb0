package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.KeyRange;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The fold step of the forks, in the background. Each {@link Family} has an equal share of the CPU, and they take turns for memory.
 * Live batches are folded for them while there is room. What is left out, they ask for at their own pace.
 */
final class ForkFolds {
    /** What decides a family. */
    private record Kinship(List<ShardId> shards, List<Tenure> tenures) {}

    private final FoldContext node;
    private final ClusterView view;
    private final Consumer<LanePartial> output;
    private final MemoryAccount.Share memory;

    /** The live batches that some family has yet to fold. */
    private final MemoryAccount.Share.Holding queued;

    private final Convoys convoys;
    private final Map<ShardId, Family> familyOfShard = new HashMap<>();
    private Map<Kinship, Family> families = new LinkedHashMap<>();
    private final Set<Family> awaitingMemory = new LinkedHashSet<>();

    /** The first goes on whatever memory there is, or they could all wait for each other. */
    private final Set<Family> underWay = new LinkedHashSet<>();

    /** Founding shards that have families too, for reruns alone, with the time of the last batch that needed one. */
    private final Map<ShardId, Long> apart = new HashMap<>();

    private boolean stale = true;

    ForkFolds(FoldContext node, Consumer<LanePartial> output) {
        this.node = node;
        this.output = output;
        view = node.ticks().view();
        memory = node.environment().memory().share(MemoryUse.FOLDS);
        queued = memory.newHolding();
        convoys = new Convoys(node, output, convoy -> cancel(List.of(convoy)));
    }

    void learn(Tick tick) {
        if (tick.changes().stream().anyMatch(change -> change instanceof Change.NewRules)) {
            onViewReplaced();
        }
        stale |= apart.values().removeIf(acceptedAt -> acceptedAt < view.cut().time());
        stale |= tick.changes().stream().anyMatch(this::mayChangeFamilies);
        if (!families.isEmpty()) {
            regroup();
        }
    }

    void onViewReplaced() {
        replaceFamilies(new LinkedHashMap<>());
        stale = true;
    }

    void runSoon() {
        if (!families.isEmpty() || stale) {
            node.environment().loop().execute(this::run);
        }
    }

    /** The rest of the share is for the founding shards. */
    boolean hasRoom() {
        return memory.usedBytes() < memory.limitBytes() * 3 / 4;
    }

    void offer(List<LoadedBatch> batches) {
        regroup();
        // A batch that is left out costs its forks several round trips, so a few wait here even while graphs fill the
        // share.
        if (hasRoom() || queued.bytes() < memory.limitBytes() / 8) {
            SharedBatches shared = new SharedBatches(batches, bytes -> queued.resize(queued.bytes() + bytes));
            convoys.offer(shared, families.values());
        }
    }

    void foldAgain(ShardId shard, List<LoadedBatch> batches, Consumer<LanePartial> to, Runnable done) {
        regroup();
        Family family = familyOfShard.get(shard);
        if (family == null) {
            done.run();
        } else {
            family.foldAgain(shard, batches, to, done);
            enlist(family);
            stepThoseWithRoom();
        }
    }

    /** Reruns batches for founding shards one after the other, each with its own queries alone, when a lane's are too much for one partial. */
    void foldApart(List<ShardId> shards, List<LoadedBatch> batches, Consumer<LanePartial> to, Runnable done) {
        if (shards.isEmpty()) {
            done.run();
            return;
        }
        apart.merge(shards.get(0), batches.get(batches.size() - 1).ref().acceptedAt(), Math::max);
        stale = true;
        // A family that is replaced ends its jobs in the middle of a regrouping.
        Runnable rest = () ->
                node.environment().loop().execute(() -> foldApart(shards.subList(1, shards.size()), batches, to, done));
        foldAgain(shards.get(0), batches, to, rest);
    }

    ShardId servedAs(ShardId shard) {
        regroup();
        Family family = familyOfShard.get(shard);
        return family == null ? shard : family.servedWith(shard).get(0);
    }

    boolean isWorkingOn(ShardId shard, BatchRef batch) {
        Family family = familyOfShard.get(shard);
        Family convoy = family == null ? null : convoys.of(family);
        return (family != null && family.line.isWorkingOn(batch, shard.lane()))
                || (convoy != null && convoy.line.isWorkingOn(batch, shard.lane()));
    }

    boolean leavesToParts(ShardId shard, BatchRef batch) {
        Family family = familyOfShard.get(shard);
        return family != null && family.leavesToParts(shard, batch);
    }

    private void run() {
        convoys.all().forEach(this::attend);
        families.values().forEach(this::attend);
        stepThoseWithRoom();
    }

    private void attend(Family family) {
        enlist(family);
        family.tidy(!hasRoom());
    }

    private void enlist(Family family) {
        if (family.isReady() && family.hasPartialsToSend()) {
            step(family);
        } else if (family.isReady()) {
            awaitingMemory.add(family);
        }
    }

    private void stepThoseWithRoom() {
        while (!awaitingMemory.isEmpty()) {
            Family next = (hasRoom() || underWay.isEmpty() ? awaitingMemory : underWay)
                    .iterator()
                    .next();
            if (!awaitingMemory.remove(next)) {
                return;
            }
            if (next.isReady()) {
                step(next);
            }
        }
    }

    private void step(Family family) {

        underWay.add(family);
        family.step(!hasRoom(), () -> {
            if (!family.isUnderWay()) {
                underWay.remove(family);
                family.tidy(!hasRoom());
            }
            enlist(family);
            stepThoseWithRoom();
        });
    }

    private boolean mayChangeFamilies(Change change) {
        if (change instanceof Change.QueryCreated created) {
            return created.query().shard().isForked();
        } else if (change instanceof Change.QueryDropped dropped) {
            return dropped.shard().isForked() || view.shardMap().hasForked(dropped.queryId());
        } else if (change instanceof Change.QueryHandedOver handover) {
            return view.shardMap().hasForked(handover.understudyId());
        }
        return change instanceof Change.ShardSplit
                || change instanceof Change.ForkStaged
                || change instanceof Change.QueryStopped;
    }

    /** Families whose shards and queries are as before go on undisturbed. */
    private void regroup() {
        if (!stale) {
            return;
        }
        stale = false;
        Map<Kinship, Family> regrouped = new LinkedHashMap<>();
        for (Kinship kinship : kinships()) {
            Family family = families.get(kinship);
            regrouped.put(
                    kinship, family != null ? family : new Family(node, kinship.shards(), kinship.tenures(), output));
        }
        replaceFamilies(regrouped);
    }

    private void replaceFamilies(Map<Kinship, Family> regrouped) {
        List<Family> gone = new ArrayList<>();
        families.forEach((kinship, family) -> {
            if (!regrouped.containsKey(kinship)) {
                gone.add(family);
            }
        });
        families = regrouped;
        familyOfShard.clear();
        families.forEach((kinship, family) -> kinship.shards().forEach(shard -> familyOfShard.put(shard, family)));
        gone.forEach(convoys::onGone);
        cancel(gone);
    }

    private void cancel(List<Family> gone) {
        gone.forEach(awaitingMemory::remove);
        gone.forEach(underWay::remove);
        gone.forEach(Family::cancel);
    }

    private List<Kinship> kinships() {
        ShardMap map = view.shardMap();
        List<Kinship> kinships = new ArrayList<>();
        Map<List<Tenure>, Kinship> newest = new HashMap<>();
        List<ShardId> inOrderOfKey = view.shards().stream()
                .filter(shard -> shard.isForked() || apart.containsKey(shard))
                .sorted(Comparator.comparing(shard -> map.keysOf(shard).from(), KeyRange::compare))
                .toList();
        for (ShardId shard : inOrderOfKey) {
            List<Tenure> tenures = Tenure.allIn(shard, view);
            Kinship kinship = newest.get(tenures);
            if (kinship == null || tenures.isEmpty() || !follows(shard, kinship, map)) {
                kinship = new Kinship(new ArrayList<>(), tenures);
                kinships.add(kinship);
                newest.put(tenures, kinship);
            }
            kinship.shards().add(shard);
        }
        return kinships;
    }

    private static boolean follows(ShardId shard, Kinship kinship, ShardMap map) {
        Bytes end =
                map.keysOf(kinship.shards().get(kinship.shards().size() - 1)).until();
        return end.length() > 0 && KeyRange.compare(end, map.keysOf(shard).from()) <= 0;
    }
}
