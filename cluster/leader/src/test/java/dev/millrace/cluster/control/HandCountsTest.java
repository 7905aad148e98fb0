package dev.millrace.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.PartialSizes;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.RoutePlan.Way;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandCountsTest {
    private static final int HOT = 5;
    private static final long[] TINY = sizes(250, 250);
    private static final long[] EVEN = sizes(150_000, 250_000);
    private static final long[] LOPSIDED = sizes(15_000, 400_000);

    private final HandCounts counts = new HandCounts(false);
    private RoutePlan plan = RoutePlan.DIRECT;
    private long time;

    @Test
    void oneLargeQueryOnOneFolderBringsItsShardAloneReducersBeforeItsKeysTurnHot() {
        assertThat(review(24, 24, TINY, TINY).waysOf(Lane.WHOLE_SECONDS)).isEmpty();
        assertThat(review(24, 24, LOPSIDED, TINY).waysOf(Lane.WHOLE_SECONDS))
                .singleElement()
                .returns(List.of(HOT), Way::partitions)
                .returns(8, Way::hands);
        assertThat(plan.waysOf(Lane.LONG_PANES)).extracting(Way::hands).containsExactly(1);
    }

    @Test
    void thereAreNoneWhereTheShardsShareTheWorkOutAsWell() {
        assertThat(review(24, 24, EVEN, EVEN).waysOf(Lane.WHOLE_SECONDS)).isEmpty();
        assertThat(review(9, 9, LOPSIDED, LOPSIDED).waysOf(Lane.WHOLE_SECONDS)).isEmpty();
    }

    @Test
    void aFewNodesSendEverythingDirectlyAndFoldItOnce() {
        assertThat(review(5, 5, LOPSIDED, LOPSIDED)).isEqualTo(RoutePlan.DIRECT);
        assertThat(review(8, 8, TINY, TINY).hasShadows()).isTrue();
    }

    @Test
    void manySmallPartialsShareOneHandWhoseSeatHasNoLargeOnes() {
        review(48, 24, LOPSIDED, LOPSIDED);

        assertThat(plan.waysOf(Lane.ALERTS))
                .singleElement()
                .returns(List.of(0, 1, 2, 3, 4, 5, 6, 7), Way::partitions)
                .returns(List.of(0), Way::seats);
        assertThat(hotWay().seats()).doesNotContain(0).doesNotHaveDuplicates();
    }

    @Test
    void theLargeShardsOfALaneShareOneWayThatUsesAllSeats() {
        review(300, 200, EVEN, EVEN);

        assertThat(plan.waysOf(Lane.WHOLE_SECONDS))
                .singleElement()
                .returns(List.of(0, 1, 2, 3, 4, 5, 6, 7), Way::partitions)
                .returns(64, Way::hands);
        assertThat(plan.ways().stream().flatMap(way -> way.seats().stream()).distinct())
                .hasSize(plan.seatCount())
                .hasSize(65);
        assertThat(plan.waysOf(Lane.LONG_PANES)).extracting(Way::hands).containsExactly(1);
        assertThat(plan.waysOf(Lane.TENTH_SECONDS)).isEmpty();
    }

    @Test
    void foldersThatHaveLittleBringNoMoreHandsThanAPoolOfHotOnes() {
        review(300, 120, LOPSIDED, TINY);

        assertThat(hotWay().hands()).isEqualTo(10);
    }

    @Test
    void handsGoOnlyOnceTheyHaveBeenNeedlessForAWhile() {
        review(300, 200, EVEN, EVEN);

        time += 9000;
        review(300, 200, TINY, TINY);
        assertThat(hotWay().hands()).isEqualTo(64);
        time += 1000;
        assertThat(review(300, 200, TINY, TINY).waysOf(Lane.WHOLE_SECONDS)).isEmpty();
    }

    @Test
    void aStormBringsNoColdReducersForASmallGain() {
        review(48, 21, LOPSIDED, TINY);

        review(48, 26, LOPSIDED, LOPSIDED);
        assertThat(hotWay().hands()).isEqualTo(9);
        review(48, 40, LOPSIDED, LOPSIDED);
        assertThat(hotWay().hands()).isEqualTo(16);
    }

    private Way hotWay() {
        return plan.wayOf(new ShardId(Lane.WHOLE_SECONDS, HOT));
    }

    /** The sizes are of whole seconds. Each folder's long panes and alerts are tiny. */
    private RoutePlan review(int nodes, int folders, long[] ofFirst, long[] ofOthers) {
        List<PartialSizes> sizes = IntStream.range(0, folders)
                .mapToObj(folder -> new PartialSizes(List.of(
                        new PartialSizes.OfLane(Lane.ALERTS, sizes(20, 20)),
                        new PartialSizes.OfLane(Lane.LONG_PANES, TINY),
                        new PartialSizes.OfLane(Lane.WHOLE_SECONDS, folder == 0 ? ofFirst : ofOthers))))
                .toList();
        HandCounts.Layout layout = counts.review(plan, sizes, nodes, time);
        plan = new RoutePlan(
                IntStream.range(0, RoutePlan.COPIES * layout.seats()).boxed().toList(),
                layout.ways(),
                layout.hasShadows());
        return plan;
    }

    private static long[] sizes(long usual, long ofHotShard) {
        long[] bytes = new long[ClusterView.PARTITIONS];
        Arrays.setAll(bytes, partition -> partition == HOT ? ofHotShard : usual);
        return bytes;
    }
}
