package dev.millrace.cluster.sequencer.batches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentPointsTest {
    private RecentPoints points = new RecentPoints();

    @Test
    void theNewestAreKnownInBoundedRoomAndACopyForgetsTheSameOnes() {
        int total = Limits.REMEMBERED_POINTS + 50_000;
        assertThat(addAll(0, total)).isEqualTo(total);
        List<RecentPoints.SavedBlock> saved = points.snapshot();
        assertThat(saved.stream()
                        .mapToLong(block -> block.fingerprints().length)
                        .sum())
                .isLessThan((Limits.REMEMBERED_POINTS + 10_000L) * Condition.Points.BYTES_EACH);

        assertThat(addAll(50_000, total)).isZero();
        long forgotten = addAll(45_000, 50_000) + addAll(30_000, 45_000);
        assertThat(forgotten).isPositive();

        points = new RecentPoints();
        points.restore(saved);
        assertThat(addAll(50_000, total)).isZero();
        assertThat(addAll(45_000, 50_000) + addAll(30_000, 45_000)).isEqualTo(forgotten);
    }

    @Test
    void nothingIsKeptLongAfterTheLastPoint() {
        addAll(0, 10_000);
        points.forgetOld(RecentPoints.KEPT_TICKS);
        assertThat(addAll(0, 10_000)).isZero();
        points.forgetOld(RecentPoints.KEPT_TICKS + 1);
        assertThat(points.snapshot()).isEmpty();
        assertThat(addAll(0, 10_000)).isEqualTo(10_000);
    }

    /** Gives how many were new. Four points share each bucket. */
    private long addAll(int from, int to) {
        return IntStream.range(from, to)
                .filter(point -> points.add(point, (long) point << 54 | point / 4, 0))
                .count();
    }
}
