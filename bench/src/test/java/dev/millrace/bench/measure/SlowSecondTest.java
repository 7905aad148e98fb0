package dev.millrace.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowSecondTest {
    @Test
    void namesTheSlowestBatchAndTheShardWhoseQuickestReplicaWasLast() {
        String first = """
                {"trails": [
                  {"second": 99, "kind": "batch", "ms": 900, "hops": []},
                  {"second": 101, "kind": "batch", "ms": 95, "hops": [{"name": "copied", "ms": 80, "peer": "b"}]},
                  {"second": 102, "kind": "shard 0", "ms": 400, "hops": []},
                  {"second": 102, "kind": "shard 1", "ms": 60, "hops": [{"name": "tick", "ms": 9}]}]}""";
        String second = """
                {"trails": [
                  {"second": 101, "kind": "batch", "ms": 20, "hops": []},
                  {"second": 102, "kind": "shard 0", "ms": 30, "hops": []},
                  {"second": 102, "kind": "shard 1", "ms": 70, "hops": []}]}""";

        List<SlowSecond> seconds = SlowSecond.of(Map.of("a", first, "b", second), 100_000, 5000);

        assertThat(seconds).extracting(SlowSecond::second).containsExactly(1L);
        assertThat(seconds.get(0).waits().values())
                .extracting(SlowSecond.Wait::describe)
                .containsExactly("batch 95 on a (copied 80 by b)", "shard 1 60 on a (tick 9)");
    }
}
