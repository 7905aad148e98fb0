package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.results.ReplicaRead;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.simulator.workload.WholeWindows;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large window is fetched in pieces, and no progress can come between them. */
final class LostPiecesTest {
    private static final int NODES = 5;
    private static final int ROWS = 100_000;

    private final Scene scene = new Scene(NODES, "SELECT id FROM s");
    private final List<Long> breaksMs = new ArrayList<>();

    @BeforeEach
    void storeALargeWindow() {
        scene.await(scene.ingest(0, LongStream.range(0, ROWS)));
        scene.world.runFor(2000);
    }

    @Test
    void aPieceThatIsLostIsAskedForAgainBeforeTheBeatIsMissed() {
        scene.world.network().setLossRate(0.01);
        IntStream.range(0, 10 * NODES).forEach(n -> readWindowOn(n % NODES));

        assertThat(breaksMs).anyMatch(ms -> ms > 50).allMatch(ms -> ms < 400);
    }

    @Test
    void soAreSeveralThatAreLostInARow() {
        scene.world.network().setLossRate(0.2);
        IntStream.range(0, 4 * NODES).forEach(n -> readWindowOn(n % NODES));

        assertThat(breaksMs).anyMatch(ms -> ms > 50).allMatch(ms -> ms < 400);
    }

    /** Each piece takes a round trip, and no progress can be sent inside a window's line. */
    @KnownBug(value = "N10", shows = "the longest break")
    @Test
    void aSlowLinkMakesNoSubscriberMissTheBeat() {
        scene.world.network().setSlowLinks((from, to) -> true, 80);
        scene.world.network().setBandwidth((from, to) -> true, 1 << 18);
        IntStream.range(0, NODES).forEach(this::subscribeOn);
        scene.world.runFor(5_000);

        assertThat(Collections.max(breaksMs)).as("the longest break").isLessThan(400);
    }

    @Test
    void oneThatIsOnlySlowIsSeldomSentTwice() {
        long before = scene.world.network().bytesSent();
        IntStream.range(0, NODES).forEach(this::readWindowOn);
        long once = scene.world.network().bytesSent() - before;

        scene.world.network().setBandwidth((from, to) -> true, 1 << 19);
        IntStream.range(0, NODES).forEach(this::readWindowOn);

        assertThat(scene.world.network().bytesSent() - before - once).isLessThan(2 * once);
    }

    /** The node still gets ticks, so it takes itself for well. */
    @Test
    void aWindowThatNoReplicaCanFinishGivesWayToAnErrorBeforeTheBeatIsMissed() {
        ClusterView view = ((Node) scene.node(0)).view();
        List<String> replicas = ReplicaRead.replicasOf(view.catalog().query(0).shard(), view);
        int node = IntStream.range(0, NODES)
                .filter(each -> !replicas.contains(scene.machine(each).address()))
                .findFirst()
                .orElseThrow();
        WholeWindows whole = new WholeWindows((lines, sent) -> {
            scene.lines.addAll(lines);
            sent.run();
        });
        scene.await(scene.node(node).subscribe(List.of(new Cursor("q", 0L)), whole))
                .start();
        assertThat(scene.world.runUntil(whole::isInsideWindow, 1000)).isTrue();

        scene.world.network().partitionOneWay(List.of(scene.machine(node).address()), replicas);
        scene.world.runFor(400);

        assertThat(scene.lines)
                .anyMatch(line -> line instanceof ResultLine.Window || line instanceof ResultLine.Failed);
    }

    private void readWindowOn(int node) {
        long before = scene.windows().count();
        subscribeOn(node);
        assertThat(scene.world.runUntil(() -> scene.windows().count() > before, 20_000))
                .isTrue();
        assertThat(scene.windows()).allMatch(window -> window.rowCount() == ROWS);
    }

    private void subscribeOn(int node) {
        WholeWindows whole = new WholeWindows((lines, sent) -> {
            scene.lines.addAll(lines);
            sent.run();
        });
        long[] heardAtMs = {0};
        Subscriber timed = (lines, sent) -> {
            if (whole.isInsideWindow()) {
                breaksMs.add(scene.world.wallMs() - heardAtMs[0]);
            }
            heardAtMs[0] = scene.world.wallMs();
            whole.deliver(lines, sent);
        };
        scene.await(scene.node(node).subscribe(List.of(new Cursor("q", 0L)), timed))
                .start();
    }
}
