package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.Gap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IndexedTickTest {
    @ParameterizedTest
    @CsvSource({"0, 3", "10, 3", "1000, 0", "1000, 3", "1000, 500"})
    void aShardGetsTheChangesOfItsOwnStreamsAndOfNoneInOrder(int changeCount, int followedCount) {
        Random random = new Random(1);
        List<Change> changes = IntStream.range(0, changeCount)
                .<Change>mapToObj(at -> random.nextInt(10) == 0
                        ? new Change.PaceChanged(at)
                        : new Change.RowsDelayed(random.nextInt(50), new Gap(at, at + 1)))
                .toList();
        IntSet followed = new IntOpenHashSet(random.ints(followedCount, 0, 60).toArray());

        assertThat(new IndexedTick(new Tick(1, 1, List.of(), changes, List.of())).changesFor(followed))
                .isEqualTo(changes.stream()
                        .filter(change -> !(change instanceof Change.RowsDelayed delayed)
                                || followed.contains(delayed.streamId()))
                        .toList());
    }
}
