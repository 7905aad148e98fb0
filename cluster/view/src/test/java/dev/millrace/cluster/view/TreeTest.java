package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeTest {
    private static final int LEADER = -1;

    private final ClusterView view = new ClusterView();

    @ParameterizedTest
    @ValueSource(ints = {3, 16, 24, 300, 1000})
    void noNodeHasManyChildrenAndNoneIsFarFromTheLeader(int nodes) {
        admit(nodes);
        List<Integer> parents = parents();
        Map<Integer, Long> children =
                parents.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

        assertThat(children.values()).allMatch(count -> count <= 2 * Tree.FAN_OUT + 2);
        for (int id = 0; id < nodes; id++) {
            int hops = 0;
            for (int at = id; at != LEADER; at = parents.get(at)) {
                assertThat(++hops).isLessThanOrEqualTo(nodes <= 16 ? 1 : nodes <= 256 ? 2 : 3);
            }
        }
    }

    @Test
    void losingARelayMovesOnlyItsOwnChildren() {
        admit(300);
        List<Integer> before = parents();

        view.apply(new Change.SlowChanged(List.of(32)));

        List<Integer> after = parents();
        assertThat(IntStream.range(0, 300).filter(id -> !before.get(id).equals(after.get(id))))
                .containsExactlyElementsOf(IntStream.range(32, 48).boxed().toList());
        assertThat(after.get(33)).isEqualTo(LEADER);
        assertThat(after.get(32)).isEqualTo(33);
        assertThat(after.get(40)).isEqualTo(33);
    }

    @Test
    void standInsAreRelaysOutsideTheParentsRackAndShareItsChildren() {
        admit(300);
        Tree tree = view.topology().tree();
        List<Member> standIns = IntStream.range(33, 48)
                .mapToObj(id -> tree.relaysFor(view.member(id)).get(1))
                .toList();

        assertThat(standIns)
                .isSubsetOf(tree.relays())
                .noneMatch(each -> each.rack().equals(view.member(32).rack()));
        assertThat(standIns.stream().distinct()).hasSizeGreaterThan(8);
        assertThat(tree.relays()).allMatch(relay -> tree.relaysFor(relay).size() <= 1);
    }

    @Test
    void aVoterFollowsTheLeaderAndRelaysForNobody() {
        admit(40);
        view.apply(new Change.VotersChanged(List.of("n0", "n16", "n20")));

        assertThat(parents().subList(16, 22)).containsExactly(LEADER, LEADER, 17, 17, LEADER, 17);
    }

    private void admit(int nodes) {
        for (int id = 0; id < nodes; id++) {
            view.apply(new Change.MemberChanged(
                    new Member(id, "n" + id, "rack" + id % 3, id, id, Member.Standing.ACTIVE, true, false)));
        }
    }

    private List<Integer> parents() {
        return view.members().stream()
                .map(view.topology().tree()::relaysFor)
                .map(relays -> relays.isEmpty() ? LEADER : relays.get(0).id())
                .toList();
    }
}
