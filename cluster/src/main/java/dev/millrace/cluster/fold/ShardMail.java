package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends a partial to every replica of its lane, each getting only its own partitions. */
public final class ShardMail {
    private final Messenger messenger;
    private final ClusterView view;
    private final Map<Integer, List<String>> ownersByPartitionMask = new TreeMap<>();
    private long layoutVersion = -1;

    public ShardMail(Messenger messenger, ClusterView view) {
        this.messenger = messenger;
        this.view = view;
    }

    /** An empty partial goes too: a shard never takes silence to mean that nothing matched. */
    public void send(LanePartial partial) {
        if (layoutVersion != view.layoutVersion()) {
            layoutVersion = view.layoutVersion();
            findOwners();
        }
        ownersByPartitionMask.forEach((mask, owners) -> {
            if ((mask & partial.partitionMask()) != 0) {
                messenger.sendAll(owners, partial.only(mask));
            }
        });
    }

    private void findOwners() {
        Map<String, Integer> masks = new TreeMap<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            for (Member replica : view.replicaMembers(partition)) {
                if (replica.up()) {
                    masks.merge(replica.address(), 1 << partition, Integer::sum);
                }
            }
        }
        ownersByPartitionMask.clear();
        masks.forEach((owner, mask) -> ownersByPartitionMask
                .computeIfAbsent(mask, unused -> new ArrayList<>())
                .add(owner));
    }
}
