package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Racks;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.engine.time.Edition;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are given no rack. */
class HostRacksTest {
    private final World world = new World(1);

    @Test
    void thoseOfOneHostShareNoShard() {
        ClusterView view = settled(6, number -> "host" + number / 2 + ":" + (7000 + number));
        assertThat(view.members()).map(Member::rack).containsOnly("host0", "host1", "host2");
        assertThat(view.shards()).allMatch(shard -> Racks.count(view.replicaMembers(shard.partition())) == 3);
        assertThat(view.voters()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "localhost", "[::1]"})
    void onLoopbackEachStandsForAMachine(String host) {
        assertThat(Racks.count(
                        settled(3, number -> host + ":" + (7000 + number)).members()))
                .isEqualTo(3);
    }

    @Test
    void anUpgradeMovesNoneAndThenNamesThoseThatShareAHost() {
        ClusterView view = new ClusterView();
        List<String> addresses = List.of("a:1", "a:2", "b:1");
        view.apply(new Change.EditionBegun(Edition.EIGHTH, 1));
        for (String address : addresses) {
            view.apply(new Change.MemberChanged(new Member(
                    addresses.indexOf(address),
                    address,
                    Racks.of(address, address, view),
                    1,
                    1,
                    Member.Standing.ACTIVE,
                    true,
                    false)));
        }
        assertThat(Redundancy.problems(view)).isEmpty();

        view.apply(new Change.EditionBegun(Edition.NINTH, 2));
        assertThat(view.members()).map(Member::rack).isEqualTo(addresses);
        assertThat(Redundancy.problems(view)).singleElement().asString().contains("next start: a:1, a:2. ");
        assertThat(Racks.of("a:1", "a:1", view)).isEqualTo("a");
        assertThat(Racks.of("a:1", "north", view)).isEqualTo("north");
    }

    private ClusterView settled(int nodes, IntFunction<String> addresses) {
        Fleet fleet = new Fleet(world, Shape.ofNodes(nodes), line -> {}, addresses);
        world.runFor(20_000);
        return ((Node) Objects.requireNonNull(fleet.hosts().get(0).node())).view();
    }
}
