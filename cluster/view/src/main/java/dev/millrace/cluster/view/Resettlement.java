package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives a restored cluster's data to its new nodes. Nothing that it leaves names an old member, so the new cluster never calls on one.
 *
 * @param addresses of the new members, by id. The first is the only voter, until the leader adds others
 */
public record Resettlement(List<String> addresses) {
    /** The members that get a partition's shards. */
    public List<Integer> replicasOf(int partition) {
        return ringFrom(partition * ClusterView.COPIES).boxed().toList();
    }

    /** The ids that it gives are spread as evenly as those of the batches. */
    public TickBatch apply(TickBatch batch) {
        int[] holders = ringFrom(Math.floorMod(batch.id().number() + batch.id().incarnation(), addresses.size()))
                .toArray();
        return new TickBatch(
                batch.id(),
                batch.streamId(),
                holders,
                batch.firstOffset(),
                batch.rowCount(),
                batch.skipped(),
                batch.laneMask(),
                batch.watermark());
    }

    /** For a tick of the history, which no view will apply again. */
    public Tick apply(Tick tick) {
        return new Tick(
                tick.index(),
                tick.time(),
                tick.batches().stream().map(this::apply).toList(),
                tick.changes(),
                List.of());
    }

    public ClusterView.Snapshot apply(ClusterView.Snapshot view) {
        List<Change> changes = new ArrayList<>();
        for (Change change : view.changes()) {
            if (change instanceof Change.VotersChanged) {
                changes.add(new Change.VotersChanged(List.of(addresses.get(0))));
                for (int id = 0; id < addresses.size(); id++) {
                    String address = addresses.get(id);
                    changes.add(new Change.MemberChanged(
                            new Member(id, address, address, 0, 0, Member.Standing.ACTIVE, true, false)));
                }
            } else if (change instanceof Change.ReplicasChanged replicas) {
                changes.add(new Change.ReplicasChanged(replicas.partition(), replicasOf(replicas.partition())));
            } else if (change instanceof Change.SinkDefined defined) {
                // The old cluster may still be paging.
                changes.add(new Change.SinkDefined(defined.sink().withPaused(true)));
            } else if (!isOfOldMembers(change)) {
                changes.add(change);
            }
        }
        return new ClusterView.Snapshot(view.tickIndex(), view.time(), view.nextOffsets(), changes);
    }

    private static boolean isOfOldMembers(Change change) {
        return change instanceof Change.MemberChanged
                || change instanceof Change.DeclaredLost
                || change instanceof Change.ReturningChanged
                || change instanceof Change.SlowChanged
                || change instanceof Change.RobbedChanged
                || change instanceof Change.ReducersChosen
                || change instanceof Change.RoutesChosen
                || change instanceof Change.AbsencesChanged
                || change instanceof Change.StrandedChanged
                || change instanceof Change.ExpectationsChanged
                || change instanceof Change.SendersChanged;
    }

    private IntStream ringFrom(int first) {
        return IntStream.range(0, Math.min(ClusterView.COPIES, addresses.size()))
                .map(step -> (first + step) % addresses.size());
    }
}
