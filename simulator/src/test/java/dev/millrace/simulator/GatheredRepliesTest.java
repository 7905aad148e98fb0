package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A large answer is in the account while its parts are fetched. */
class GatheredRepliesTest {
    private final Scene scene = new Scene(1, "SELECT id FROM s");
    private final MemoryAccount.Share replies = scene.machine(0).memory().share(MemoryUse.REPLIES);

    @Test
    void aLargeListOfRaisedKeysWaitsForRoom() {
        scene.sql(0, "CREATE ALARM a ON s PER id RAISE WHEN id >= 0 REPORT LPAD('x', 1000, 'x') AS pad");
        scene.await(scene.ingest(0, LongStream.range(0, 400)));
        assertNeedsRoom(() -> scene.node(0).raised(List.of("a")));
    }

    @Test
    void soDoLargeListings() {
        scene.sql(0, "CREATE QUERY wordy AS SELECT '" + "x".repeat(10_000) + "' AS words FROM s");
        assertNeedsRoom(() -> scene.node(0).sql("SHOW CREATE ALL;".repeat(50), null));
    }

    private void assertNeedsRoom(Supplier<CompletableFuture<?>> read) {
        long others = replies.limitBytes() + 1;
        replies.take(others);
        assertThatThrownBy(() -> scene.await(read.get())).hasMessageContaining("too much at once");
        assertThat(scene.rows(0, "SHOW STREAMS")).hasSize(1);
        replies.giveBack(others);
        scene.await(read.get());
        assertThat(replies.usedBytes()).isZero();
    }
}
