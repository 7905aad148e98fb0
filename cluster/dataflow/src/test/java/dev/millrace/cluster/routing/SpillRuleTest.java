package dev.millrace.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.view.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillRuleTest {
    private static final int TAG = 7;

    private final List<Member> nodes = members(24);
    private final Map<Member, Double> delaysMs = new HashMap<>();
    private final Member first = Homes.placeIn(TAG, nodes, member -> 0, "n0").first();
    private final List<Member> children =
            Homes.placeIn(TAG, nodes, member -> 0, first.address()).children();

    private long nowMs;
    private double spareCpuShare = 1;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 24, 300})
    void spillsReachEveryNodeInFewSteps(int size) {
        List<Member> all = members(size);
        Set<Member> reached =
                new HashSet<>(Set.of(Homes.placeIn(TAG, all, member -> 0, "n0").first()));
        for (int steps = 0; 2 << steps <= size; steps++) {
            List.copyOf(reached)
                    .forEach(node -> reached.addAll(
                            Homes.placeIn(TAG, all, member -> 0, node.address()).children()));
        }

        assertThat(reached).hasSize(size);
        assertThat(all).allSatisfy(node -> {
            Homes.Place place = Homes.placeIn(TAG, all, member -> 0, node.address());
            assertThat(place.children()).hasSize(Math.min(2, size - 1)).doesNotContain(node);
            assertThat(place.ranked().get(place.rank())).isEqualTo(node);
        });
    }

    @Test
    void firstHomesAreSpreadAndOnlyALostNodesTagsMove() {
        Map<Integer, Member> before = firstHomes(nodes);
        Map<Integer, Member> after = firstHomes(nodes.subList(1, nodes.size()));

        assertThat(new HashSet<>(before.values())).hasSize(nodes.size());
        assertThat(before)
                .allSatisfy(
                        (tag, home) -> assertThat(after.get(tag).equals(home)).isEqualTo(home.id() != 0));
    }

    @Test
    void aQuickNodeTakesARequestThoughOthersAreIdle() {
        assertThat(routerOf(first).choose(job(SpillRule.QUICK_MS))).isNull();
    }

    @Test
    void aBusyNodeSpillsToTheChildWithLessDelay() {
        delaysMs.put(children.get(0), 9.0);
        delaysMs.put(children.get(1), 4.0);

        assertThat(routerOf(first).choose(job(30))).isEqualTo(children.get(1));
    }

    @Test
    void busyNodesDoNotTradeRequests() {
        children.forEach(child -> delaysMs.put(child, 60.0));

        assertThat(routerOf(first).choose(job(80))).isNull();
        assertThat(routerOf(first).choose(job(200))).isIn(children);
    }

    @Test
    void aNodeThatTakesLittleSpillsOnlyWhenItIsStuck() {
        assertThat(routerOf(first).choose(new Router.Job(TAG, 0, PeerHealth.STUCK_MS, 0)))
                .isNull();
        assertThat(routerOf(first).choose(new Router.Job(TAG, 0, PeerHealth.STUCK_MS + 1, 0)))
                .isIn(children);
    }

    @Test
    void itGivesUpItsProducersOnlyIfThatLasts() {
        SpillRule router = routerOf(first);
        Router.Job stuck = new Router.Job(TAG, 0, 100, 0);

        router.choose(stuck);
        assertThat(router.keepsTaker(stuck, 1)).isFalse();
        assertThat(router.keepsTaker(job(100), 1)).isTrue();
        nowMs += SpillRule.LASTING_MS;
        assertThat(router.keepsTaker(stuck, 1)).isTrue();
        router.choose(job(1));
        assertThat(router.keepsTaker(stuck, 1)).isFalse();
    }

    @Test
    void aProducerThatCanMoveIsNotMovedForAHiccup() {
        SpillRule router = routerOf(first);
        Router.Job stuck = new Router.Job(TAG, 0, 100, 0, false, true);
        assertThat(router.isWorthAMove(stuck)).isFalse();

        nowMs += SpillRule.LASTING_MS;
        assertThat(router.isWorthAMove(stuck)).isTrue();
        assertThat(router.keepsTaker(stuck, 1)).isTrue();
    }

    @Test
    void norForABusyMomentOnceTheCoresAreFull() {
        Router.Job busy = new Router.Job(TAG, 0, 100, 1, false, true);
        assertThat(routerOf(first).isWorthAMove(busy)).isTrue();

        spareCpuShare = 0;
        assertThat(routerOf(first).isWorthAMove(busy)).isFalse();
    }

    private SpillRule routerOf(Member self) {
        return new SpillRule(new SpillRule.Knowledge() {
            @Override
            public Homes.Place placeIn(int tag) {
                return Homes.placeIn(tag, nodes, member -> 0, self.address());
            }

            @Override
            public double delayMs(Member peer) {
                return delaysMs.getOrDefault(peer, 0.0);
            }

            @Override
            public double spareCpuShare() {
                return spareCpuShare;
            }

            @Override
            public long nowMs() {
                return nowMs;
            }
        });
    }

    private static Router.Job job(double ownDelayMs) {
        return new Router.Job(TAG, 0, ownDelayMs, 1);
    }

    private static Map<Integer, Member> firstHomes(List<Member> sound) {
        return IntStream.range(0, 500)
                .boxed()
                .collect(Collectors.toMap(
                        tag -> tag,
                        tag -> Homes.placeIn(tag, sound, member -> 0, "n1").first()));
    }

    private static List<Member> members(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "n" + id, "r" + id, id, id, Member.Standing.ACTIVE, true, false))
                .toList();
    }
}
