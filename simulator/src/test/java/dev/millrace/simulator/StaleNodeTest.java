package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node missed a new column while it was paused. It wakes to old ticks, and nobody else answers. */
class StaleNodeTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final NodeApi stale;

    StaleNodeTest() {
        String leader = scene.await(scene.node(0).status()).leader();
        int behind = scene.machine(0).address().equals(leader) ? 1 : 0;
        stale = scene.node(behind);
        scene.machine(behind).pause();
        scene.world.runFor(120);
        scene.world.network().isolate(scene.machine(behind).address());
        scene.world.runFor(5000);
        scene.sql(2, "ALTER STREAM s ADD COLUMN kw DOUBLE");
        scene.machine(behind).resume();
        scene.world.runFor(20);
    }

    @Test
    void aRecordWithTheColumnMayBeSentAgain() {
        Bytes body = Bytes.of("id,kw\n1,2.5".getBytes(StandardCharsets.UTF_8));
        assertFailsWith(stale.ingest("s", RecordFormat.CSV, body, null), ErrorCode.UNAVAILABLE);
    }

    @Test
    void soMayAQueryOfIt() {
        assertFailsWith(stale.sql("CREATE QUERY high AS SELECT kw FROM s", null), ErrorCode.UNAVAILABLE);
    }

    @Test
    void textThatNoCatalogCouldMendIsStillRefusedForGood() {
        assertFailsWith(stale.sql("CREATE NONSENSE", null), ErrorCode.BAD_SQL);
    }

    @Test
    void theStreamIsNotDescribedWithoutIt() {
        assertFailsWith(stale.currentStream("s"), ErrorCode.UNAVAILABLE);
    }

    @Test
    void theNodeIsReadyOnlyOnceItHasReachedTheLeader() {
        assertThat(scene.await(stale.isReady())).isFalse();
        scene.world.network().heal();
        scene.awaitReady();
    }

    private void assertFailsWith(CompletableFuture<?> reply, ErrorCode code) {
        assertThatThrownBy(() -> scene.await(reply))
                .cause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
