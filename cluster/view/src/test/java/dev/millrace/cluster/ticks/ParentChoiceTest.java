package dev.millrace.cluster.ticks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParentChoiceTest {
    private static final String LEADER = "leader";
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final ParentChoice choice =
            new ParentChoice("self", SEEDS, new DormantRoot(List.of()), new ClusterView(), new StoppedClock());

    @BeforeEach
    void followTheLeader() {
        assertThat(choice.parent(LEADER)).isEqualTo(LEADER);
    }

    @Test
    void asksEachStandInInTurnWhileNoneAnswers() {
        assertThat(List.of(afterItStopsServing(), afterNoAnswer(), afterNoAnswer()))
                .containsExactlyInAnyOrderElementsOf(SEEDS);
        assertThat(afterNoAnswer()).isEqualTo(LEADER);
    }

    @Test
    void goesBackToTheNaturalParentWhenAStandInStopsServing() {
        assertThat(afterItStopsServing()).isIn(SEEDS);
        assertThat(afterItStopsServing()).isEqualTo(LEADER);
    }

    @Test
    void goesOnDownTheListIfTheNaturalParentIsStillSilent() {
        String first = afterItStopsServing();
        assertThat(afterItStopsServing()).isEqualTo(LEADER);
        assertThat(afterNoAnswer()).isIn(SEEDS).isNotEqualTo(first);
    }

    @Test
    void beginsTheListAgainIfTheNaturalParentServedInBetween() {
        String first = afterItStopsServing();
        assertThat(afterItStopsServing()).isEqualTo(LEADER);
        assertThat(afterItStopsServing()).isEqualTo(first);
    }

    @Test
    void aNodeThatRestartsWithAnOldViewAlsoAsksTheVotersThatItLastHeardOf() {
        ClusterView old = new ClusterView();
        old.apply(new Change.VotersChanged(SEEDS));
        ParentChoice restarted =
                new ParentChoice("self", SEEDS, new DormantRoot(List.of("new")), old, new StoppedClock());
        for (int asked = 0; asked < SEEDS.size(); asked++) {
            assertThat(restarted.parent(null)).isIn(SEEDS);
            restarted.giveUpOnParent(false);
        }

        assertThat(restarted.parent(null)).isEqualTo("new");
    }

    private String afterItStopsServing() {
        choice.giveUpOnParent(true);
        return choice.parent(LEADER);
    }

    private String afterNoAnswer() {
        choice.giveUpOnParent(false);
        return choice.parent(LEADER);
    }

    private static final class StoppedClock implements Clock {
        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public long steadyNanos() {
            return 0;
        }
    }

    private record DormantRoot(List<String> rememberedVoters) implements Root {
        @Override
        public @Nullable String leader() {
            return null;
        }

        @Override
        public boolean holdsVote() {
            return false;
        }

        @Override
        public long loggedThrough() {
            return 0;
        }

        @Override
        public void take(List<Envelope> envelopes, List<NodeReport> reports, List<Vouch> vouches) {
            throw new AssertionError("this node does not lead");
        }

        @Override
        public @Nullable Tick unarchived(long index) {
            return null;
        }
    }
}
