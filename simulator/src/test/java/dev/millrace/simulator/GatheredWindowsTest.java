package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One subscriber's queries lie in many shards, which close a second one after another. */
class GatheredWindowsTest {
    private static final int QUERIES = 32;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void shardsThatCloseCloseTogetherShareOneWrite(int nodes) {
        List<List<ShardId>> writes = writesOfASecond(nodes, 200);

        assertThat(writes).hasSize(1);
        assertThat(writes.get(0).stream().distinct()).hasSizeGreaterThan(4);
    }

    @Test
    void noneWaitsForOneThatIsLate() {
        assertThat(writesOfASecond(1, 20_000)).hasSizeGreaterThan(1);
    }

    /** The shard of each window. */
    private static List<List<ShardId>> writesOfASecond(int nodes, long taskMicros) {
        Scene scene = new Scene(nodes, "SELECT id FROM s WHERE id < 0");
        List<Cursor> cursors = new ArrayList<>();
        for (int id = 0; id < QUERIES; id++) {
            scene.sql(
                    0,
                    "CREATE QUERY p" + id + " AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND)"
                            + " WHERE id = " + id + " GROUP BY window_end");
            cursors.add(new Cursor("p" + id, 0L));
        }
        List<List<ShardId>> writes = new ArrayList<>();
        scene.await(scene.node(0).subscribe(cursors, (lines, sent) -> {
                    writes.add(lines.stream()
                            .filter(ResultLine.Window.class::isInstance)
                            .map(line -> ((ResultLine.Window) line).query().shard())
                            .toList());
                    sent.run();
                }))
                .start();
        scene.world.runFor(2000);
        scene.fleet.hosts().forEach(host -> host.machine().setCpuTaskMicros(taskMicros));

        scene.await(scene.ingest(0, LongStream.range(0, QUERIES)));
        scene.world.runFor(5000);

        writes.removeIf(List::isEmpty);
        assertThat(writes.stream().flatMap(List::stream)).hasSize(QUERIES);
        return writes;
    }
}
