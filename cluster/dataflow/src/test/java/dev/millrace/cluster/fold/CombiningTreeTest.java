package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CombiningTreeTest {
    @Test
    void aFewFoldersSendStraightToTheShards() {
        assertThat(CombiningTree.placeOf(7, new int[] {7, 1, 7, 2, 3}))
                .isEqualTo(new CombiningTree.Place(CombiningTree.SHARDS, 2, false));
    }

    @Test
    void everyCombinerIsOwedExactlyWhatItsChildrenSendAndFewReachTheShards() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int[] batches = random.ints(1 + random.nextInt(400), 0, 1 + random.nextInt(1000))
                    .toArray();
            Map<Integer, CombiningTree.Place> places = new TreeMap<>();
            Map<Integer, Integer> received = new TreeMap<>();
            Map<Integer, Integer> children = new TreeMap<>();
            for (int folder : batches) {
                places.computeIfAbsent(folder, absent -> CombiningTree.placeOf(folder, batches));
                received.merge(folder, 1, Integer::sum);
            }
            for (CombiningTree.Place place : places.values()) {
                received.merge(place.parent(), place.owedBatches(), Integer::sum);
                children.merge(place.parent(), 1, Integer::sum);
            }
            places.forEach((folder, place) -> {
                assertThat(received.get(folder)).isEqualTo(place.owedBatches());
                assertThat(place.combines()).isEqualTo(children.containsKey(folder));
            });
            assertThat(received.get(CombiningTree.SHARDS)).isEqualTo(batches.length);
            assertThat(children.get(CombiningTree.SHARDS)).isLessThanOrEqualTo(4);
            assertThat(children.values()).allMatch(count -> count <= 30);
        }
    }
}
