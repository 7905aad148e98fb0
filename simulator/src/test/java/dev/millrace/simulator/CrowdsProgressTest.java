package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CrowdsProgressTest {
    private static final int SUBSCRIBERS = 1500;

    @Test
    void aCrowdIsToldItsProgressAsOftenAsAnyoneButNotAllAtOnce() {
        Scene scene = new Scene(1, "SELECT id FROM s");
        int[] writes = new int[SUBSCRIBERS];
        Map<Long, Integer> writesByMs = new TreeMap<>();
        List<CompletableFuture<Subscription>> replies = new ArrayList<>();
        for (int each = 0; each < SUBSCRIBERS; each++) {
            int subscriber = each;
            replies.add(scene.node(0).subscribe(List.of(new Cursor("q", 0L)), (lines, sent) -> {
                writes[subscriber]++;
                writesByMs.merge(scene.world.wallMs(), 1, Integer::sum);
                sent.run();
            }));
        }
        replies.forEach(reply -> scene.await(reply).start());
        scene.world.runFor(1_000);
        int[] before = writes.clone();
        writesByMs.clear();

        scene.world.runFor(2_000);

        for (int each = 0; each < SUBSCRIBERS; each++) {
            assertThat(writes[each] - before[each]).isBetween(19, 21);
        }
        assertThat(writesByMs.values()).allMatch(count -> count < SUBSCRIBERS / 3);
    }
}
