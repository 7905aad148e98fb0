package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import dev.millrace.records.FadingSum;
import java.util.List;

/**
 * Where a new subscriber had best go. Every replica sends every node that has a subscriber some 20 messages a second, however few it has. So in a
 * large cluster subscribers share a pool of nodes with no other duty, which doubles each time that one of them has no room. See
 * journal/homes-for-subscribers.md.
 */
final class SubscribersHomes {
    /** With fewer, each would take long over a whole second's windows. */
    private static final int FIRST_POOL = 32;

    /** A smaller cluster has too few nodes without a duty. */
    private static final int LEAST_NODES = 3 * FIRST_POOL;

    /** Their progress lines alone are ten writes a second each. */
    private static final int MOST_FOR_EACH_CORE = 64;

    /** One that has been told to stay subscribes well within this time. */
    private static final double EXPECTED_FOR_MS = 500;

    private static final int MOST_DOUBLINGS = 16;

    private final Environment environment;
    private final ClusterView view;
    private final FadingSum expected = new FadingSum(EXPECTED_FOR_MS);

    SubscribersHomes(Environment environment, ClusterView view) {
        this.environment = environment;
        this.view = view;
    }

    /**
     * @param sentOn how many nodes have named another to this subscriber
     * @param served how many subscriptions this node has
     */
    String choose(int sentOn, int served, boolean hasTime) {
        String self = environment.address();
        if (view.topology().active().size() < LEAST_NODES) {
            return self;
        }
        long nowMs = environment.clock().steadyMs();
        boolean hasRoom = hasTime && served + expected.at(nowMs) < MOST_FOR_EACH_CORE * environment.cpuCount();
        if (hasRoom && pool(Math.max(0, sentOn - 1)).contains(self)) {
            expected.add(1, nowMs);
            return self;
        }
        List<String> pool = pool(sentOn);
        return pool.isEmpty() ? self : pool.get(environment.random().nextInt(pool.size()));
    }

    /** They come after the producers' first homes. */
    private List<String> pool(int doublings) {
        List<Member> homes = view.topology().homes();
        return homes.stream()
                .skip(Math.min(2 * Topology.FIRST_POOL, homes.size() / 4))
                .filter(member -> member.isAvailable() && !view.isDegraded(member))
                .limit((long) FIRST_POOL << Math.min(doublings, MOST_DOUBLINGS))
                .map(Member::address)
                .toList();
    }
}
