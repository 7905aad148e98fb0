package dev.millrace.cluster.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class QueryIndexTest {
    private static final int QUERIES = 12;

    @Test
    void eachReaderIsListedForJustWhatItLastWanted() {
        Random random = new Random(1);
        QueryIndex<Integer> index = new QueryIndex<>();
        long[][] wanted = new long[3][0];
        for (int step = 0; step < 500; step++) {
            int changed = random.nextInt(wanted.length);
            long[] queryIds = random.longs(random.nextInt(QUERIES), 0, QUERIES)
                    .distinct()
                    .sorted()
                    .toArray();
            index.change(changed, wanted[changed], queryIds);
            wanted[changed] = queryIds;

            for (int query = 0; query < QUERIES; query++) {
                long queryId = query;
                assertThat(index.of(queryId))
                        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, wanted.length)
                                .filter(reader -> Arrays.binarySearch(wanted[reader], queryId) >= 0)
                                .boxed()
                                .toList());
            }
            assertThat(index.isEmpty()).isEqualTo(Arrays.stream(wanted).allMatch(each -> each.length == 0));
        }
    }
}
