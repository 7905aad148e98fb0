package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** How much each node has to do, in rough points. Splitting keeps shards about equal, so it is enough to count them. */
final class NodeLoads implements Comparator<Member> {
    /** A replica counts twice, so that in a small cluster being a voter only breaks ties. */
    static final int REPLICA = 2;

    /** Just enough that one replica leaves for a node that has as many. */
    static final int BACKLOGGED = 2 * REPLICA;

    /** More than any number of replicas, so that every other node is preferred. */
    static final int AVOIDED = 10_000;

    /** Worse still. A fork stands still on a node with no room, and no query is stopped while any node has some. */
    static final int LACKS_ROOM = 2 * AVOIDED;

    /** With this many nodes, every founding replica can have one to itself that is not a voter. */
    private static final int ROOMY_NODES = ClusterView.PARTITIONS * ClusterView.COPIES + 5;

    private final int[] points;

    /** Of voting and the founding shards, which never make way for a fork. */
    NodeLoads(ClusterView view) {
        points = new int[view.members().size()];
        int voter = view.topology().active().size() >= ROOMY_NODES ? REPLICA : 1;
        for (Member member : view.members()) {
            add(member, (view.voters().contains(member.address()) ? voter : 0));
        }
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            view.replicas(partition).forEach(id -> points[id] += REPLICA);
        }
    }

    /** Forks keep away from the replicas that the other queries' subscribers are waiting for. */
    void addForks(ClusterView view, List<Fork> working) {
        view.slow().forEach(id -> points[id] += AVOIDED);
        ShardId.allOf(Lane.WHOLE_SECONDS)
                .flatMap(shard -> Stream.ofNullable(view.member(view.topology().primaryOf(shard))))
                .forEach(primary -> add(primary, 2 * REPLICA));
        working.forEach(fork -> view.replicas(fork.shard().partition()).forEach(id -> points[id] += REPLICA));
    }

    int of(Member member) {
        return points[member.id()];
    }

    void add(Member member, int more) {
        points[member.id()] += more;
    }

    @Override
    public int compare(Member one, Member other) {
        return Integer.compare(of(one), of(other));
    }
}
