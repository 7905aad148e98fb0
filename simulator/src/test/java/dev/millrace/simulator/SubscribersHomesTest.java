package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscribersHomesTest {
    private static final String QUERY = "SELECT id FROM s WHERE id < 0";

    private Scene scene;
    private List<String> addresses;

    @Test
    void inASmallClusterASubscriberStaysWhereItAsks() {
        begin(16);

        assertThat(IntStream.range(0, 16).map(this::homeFrom))
                .isEqualTo(IntStream.range(0, 16).boxed().toList());
    }

    @Test
    void inALargeOneTheyShareNodesWithNoDutyAndPassOnesThatAreFull() {
        int nodes = 100;
        begin(nodes);
        ClusterView view = ((Node) scene.node(0)).view();
        Topology topology = view.topology();

        List<Integer> homes =
                IntStream.range(0, nodes).map(this::homeFrom).distinct().boxed().toList();

        assertThat(homes).hasSize(32);
        assertThat(homes.stream().map(index -> view.member(addresses.get(index))))
                .doesNotContainAnyElementsOf(topology.homes().subList(0, Topology.FIRST_POOL))
                .noneMatch(topology::isOwner)
                .noneMatch(topology::isRelay)
                .extracting(Member::address)
                .doesNotContainAnyElementsOf(view.voters());

        int crowded = homes.get(0);
        List<Integer> ofACrowd = new ArrayList<>();
        for (int each = 0; each < 600; each++) {
            int home = homeFrom(crowded);
            ofACrowd.add(home);
            if (home == crowded) {
                scene.subscribe(home, "q", 0);
            }
        }
        assertThat(ofACrowd.subList(0, 20)).containsOnly(crowded);
        assertThat(ofACrowd.subList(580, 600)).doesNotContain(crowded);
    }

    private void begin(int nodes) {
        scene = new Scene(nodes, QUERY);
        scene.world.runFor(5_000);
        addresses = IntStream.range(0, nodes)
                .mapToObj(index -> scene.machine(index).address())
                .toList();
    }

    private int homeFrom(int first) {
        int asked = first;
        for (int sentOn = 0; sentOn < 10; sentOn++) {
            int named = addresses.indexOf(scene.await(scene.node(asked).homeOfSubscriber(sentOn)));
            if (named == asked) {
                break;
            }
            asked = named;
        }
        return asked;
    }
}
