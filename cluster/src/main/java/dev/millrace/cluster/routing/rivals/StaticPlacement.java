package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.Remit;
import dev.millrace.cluster.routing.HopGathering;
import dev.millrace.cluster.routing.Neighbour;
import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Queries stay where they are placed. Each partition's are matched and folded by one of its replicas, with a graph
 * of only those queries. Nothing tells an entry node which queries a record matches, so every batch goes to every owner.
 */
public final class StaticPlacement implements Router, Ticks.Listener {
    /** Beyond this the entry node holds jobs back, and so comes to refuse records. */
    private static final long LONGEST_UNACKED_MS = 100;

    private static final long GIVE_UP_MS = 2000;

    record PinnedJob(int partitionMask, List<LoadedBatch> batches) {}

    record PinnedAck() {}

    private final Context context;
    private final HopGathering gathering;
    private final Map<Integer, FoldStage> stagesByMask = new TreeMap<>();

    /** When each job that an owner has yet to answer was sent, oldest first. */
    private final Deque<Long> unackedSinceMs = new ArrayDeque<>();

    private Map<String, Integer> masksByOwner = Map.of();
    private long layoutVersion = -1;

    public StaticPlacement(Context context) {
        this.context = context;
        gathering = new HopGathering(context.environment(), this::runStages);
        context.ticks().addListener(this);
        context.messenger().answer(PinnedJob.class, PinnedAck.class, (from, job, reply) -> {
            FoldStage stage = stagesByMask.computeIfAbsent(job.partitionMask(), this::newStage);
            if (!stage.isFull()) {
                gathering.onHop(job.batches().get(0).ref().acceptedAt());
                stage.fold(job.batches(), () -> reply.accept(new PinnedAck()));
                runStages();
            }
        });
    }

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        boolean behind = !unackedSinceMs.isEmpty() && job.nowMs() - unackedSinceMs.element() > LONGEST_UNACKED_MS;
        return behind ? Choice.LATER : new Choice.Carry(this::sendToOwners);
    }

    @Override
    public void onTick(Tick tick) {
        for (FoldStage stage : stagesByMask.values()) {
            stage.learn(tick);
        }
        gathering.onTick(tick);
        runStages();
    }

    @Override
    public void onViewReplaced() {
        stagesByMask.values().forEach(FoldStage::onViewReplaced);
    }

    private void runStages() {
        for (FoldStage stage : stagesByMask.values()) {
            stage.expectMoreFrom(gathering.moreExpectedFrom());
            stage.run();
        }
    }

    private FoldStage newStage(int partitionMask) {
        Remit all = Remit.ordinary(context.environment(), context.memoryBytes(), context.tables());
        Remit own = new Remit(
                all.laneMask(), partitionMask, all.newQueue(), all.folders(), all.budgetBytes(), all.tables());
        return new FoldStage(
                context.environment(),
                context.ticks(),
                own,
                partial -> context.mail().send(partial.only(partition -> (partitionMask & 1 << partition) != 0)));
    }

    private void sendToOwners(List<LoadedBatch> batches, Runnable done) {
        if (layoutVersion != context.ticks().view().layoutVersion()) {
            layoutVersion = context.ticks().view().layoutVersion();
            masksByOwner = chooseOwners();
        }
        Set<String> waitingFor = new TreeSet<>(masksByOwner.keySet());
        Long sentAtMs = context.environment().clock().steadyMs();
        masksByOwner.forEach((owner, mask) -> {
            unackedSinceMs.add(sentAtMs);
            Runnable settle = () -> {
                unackedSinceMs.remove(sentAtMs);
                if (waitingFor.remove(owner) && waitingFor.isEmpty()) {
                    done.run();
                }
            };
            context.messenger()
                    .ask(owner, new PinnedJob(mask, batches), PinnedAck.class, GIVE_UP_MS, ack -> settle.run(), settle);
        });
    }

    private Map<String, Integer> chooseOwners() {
        List<Member> leastBusyFirst = context.ticks().view().roles().duties().folders();
        Map<String, Integer> masks = new TreeMap<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            // Of the replicas, the one that owns least so far, so that the owners are as many as can be, and then the
            // least busy.
            Member owner = Collections.min(
                    context.ticks().view().replicaMembers(partition),
                    Comparator.comparing((Member replica) -> !replica.up())
                            .thenComparing(context.ticks().view()::isStraggler)
                            .thenComparing(replica -> Integer.bitCount(masks.getOrDefault(replica.address(), 0)))
                            .thenComparing(replica -> leastBusyFirst.contains(replica)
                                    ? leastBusyFirst.indexOf(replica)
                                    : Duties.MOST_FOLDERS));
            masks.merge(owner.address(), 1 << partition, Integer::sum);
        }
        return masks;
    }
}
