package dev.millrace.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.NodeReport.EpochSize;
import dev.millrace.cluster.view.ReducerPlan;
import dev.millrace.engine.Lane;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandCountsTest {
    private static final EpochSize NOTHING = new EpochSize(0, 0);
    private static final EpochSize TINY = new EpochSize(2000, 300);
    private static final EpochSize EVEN = new EpochSize(1_200_000, 250_000);
    private static final EpochSize LOPSIDED = new EpochSize(500_000, 400_000);

    private final HandCounts counts = new HandCounts(false);
    private ReducerPlan plan = ReducerPlan.NONE;
    private long time;

    @Test
    void oneLargeQueryOnOneFolderBringsReducersBeforeItsKeysTurnHot() {
        assertThat(review(24, 24, TINY, TINY).handsOf(Lane.WHOLE_SECONDS)).isZero();
        assertThat(review(24, 24, LOPSIDED, TINY).handsOf(Lane.WHOLE_SECONDS)).isEqualTo(8);
        assertThat(plan.handsOf(Lane.LONG_PANES)).isZero();
    }

    @Test
    void thereAreNoneWhereTheShardsShareTheWorkOutAsWell() {
        assertThat(review(24, 24, EVEN, EVEN)).isEqualTo(ReducerPlan.NONE);
        assertThat(review(9, 9, LOPSIDED, LOPSIDED)).isEqualTo(ReducerPlan.NONE);
    }

    @Test
    void eachLaneOfALargeClusterHasHandsByItsOwnBytes() {
        review(300, 200, EVEN, EVEN);

        assertThat(plan.handsOf(Lane.WHOLE_SECONDS)).isEqualTo(64);
        assertThat(plan.handsOf(Lane.LONG_PANES)).isOne();
        assertThat(plan.handsOf(Lane.TENTH_SECONDS)).isZero();
    }

    @Test
    void handsGoOnlyOnceTheyHaveBeenNeedlessForAWhile() {
        review(300, 200, EVEN, EVEN);

        time += 9000;
        assertThat(review(300, 200, TINY, TINY).handsOf(Lane.WHOLE_SECONDS)).isEqualTo(64);
        time += 1000;
        assertThat(review(300, 200, TINY, TINY).handsOf(Lane.WHOLE_SECONDS)).isEqualTo(8);
    }

    @Test
    void aStormBringsNoColdReducersForASmallGain() {
        review(48, 21, LOPSIDED, TINY);

        assertThat(review(48, 22, LOPSIDED, LOPSIDED).handsOf(Lane.WHOLE_SECONDS))
                .isEqualTo(8);
        assertThat(review(48, 40, LOPSIDED, LOPSIDED).handsOf(Lane.WHOLE_SECONDS))
                .isEqualTo(16);
    }

    /** The sizes are of whole seconds. Each folder's long panes are tiny. */
    private ReducerPlan review(int nodes, int folders, EpochSize ofFirst, EpochSize ofOthers) {
        List<List<EpochSize>> sizes = IntStream.range(0, folders)
                .mapToObj(folder -> byLane(folder == 0 ? ofFirst : ofOthers))
                .toList();
        plan = new ReducerPlan(List.of(), counts.review(plan, sizes, nodes, time));
        return plan;
    }

    private static List<EpochSize> byLane(EpochSize wholeSecond) {
        return ReducerPlan.LANES.stream()
                .map(lane -> lane == Lane.WHOLE_SECONDS ? wholeSecond : lane == Lane.LONG_PANES ? TINY : NOTHING)
                .toList();
    }
}
