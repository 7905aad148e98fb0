package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a partial is made again, and when it is not. */
class RerunsTest {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final int ROWS = 100;
    private static final int FOLDER = 4;

    @Test
    void aDeadFoldersSecondIsFoldedOnceMoreWithinAFewDeadlines() {
        assertThat(rerunRowsAfter(Machine::kill, 250)).isEqualTo(ROWS);
    }

    @Test
    void soIsAPausedOnes() {
        assertThat(rerunRowsAfter(Machine::pause, 250)).isEqualTo(ROWS);
    }

    /** Its new start answers the roll call, but never got the request for the rerun. */
    @ParameterizedTest
    @ValueSource(ints = {25, 75, 125, 175})
    void aFolderThatIsBackAtOnceIsNotWaitedFor(int backAfterMs) {
        Scene scene = new Scene(5, COUNT);
        long end = ingestInMidSecond(scene);
        Host folder = scene.fleet.hosts().get(FOLDER);
        folder.hold();
        folder.machine().kill();
        scene.world.after(end + backAfterMs - scene.world.wallMs(), folder::release);
        scene.world.runUntil(() -> !scene.results().isEmpty(), 2000);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(scene.world.wallMs() - end).isLessThan(300);
    }

    @Test
    void aFolderThatWasFoundSilentDoesNotHoldUpItsSecond() {
        Scene scene = new Scene(5, COUNT);
        scene.sql(0, "CREATE QUERY short AS " + COUNT.replace("'1'", "'0.2'"));
        scene.subscribe(0);
        scene.world.runFor(3000 - scene.world.wallMs() % 1000 + 300);
        long acceptedAt = scene.await(scene.ingest(FOLDER, 1, ROWS)).acceptedAt();
        scene.machine(FOLDER).pause();
        scene.world.runUntil(() -> !scene.results().isEmpty(), 2000);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(scene.world.wallMs() - (acceptedAt - acceptedAt % 1000 + 1000))
                .isLessThan(30);
    }

    @Test
    void aFolderThatIsLostWithTheLeaderIsRerunDuringTheElection() {
        Scene scene = new Scene(5, COUNT);
        scene.world.runFor(5000);
        String leader = scene.await(scene.node(0).status()).leader();
        int lost = IntStream.range(0, 5)
                .filter(node -> scene.machine(node).address().equals(leader))
                .findFirst()
                .orElseThrow();
        scene.subscribe((lost + 1) % 5);
        scene.world.runFor(3000 - scene.world.wallMs() % 1000 + 300);
        long acceptedAt = scene.await(scene.ingest(lost, 1, ROWS)).acceptedAt();
        scene.machine(lost).pause();
        scene.world.runUntil(() -> !scene.results().isEmpty(), 2000);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(scene.world.wallMs() - (acceptedAt - acceptedAt % 1000 + 1000))
                .isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 3000, 6000})
    void aReplicaThatWasPausedCatchesUpFromTheOthersCheckpoints(int pauseMs) {
        Scene scene = new Scene(4, COUNT);
        scene.world.runFor(5000);
        scene.world.every(20, () -> {
            var unused = scene.ingest(0, 1, ROWS);
        });
        scene.world.runFor(1000);
        scene.machine(3).pause();
        scene.world.runFor(pauseMs);
        scene.machine(3).resume();
        scene.world.runFor(4000);
        assertThat(scene.await(scene.node(3).isReady())).isTrue();
        assertThat(total(scene, "rerun", StepCounts::ranForOthers)).isZero();
    }

    @Test
    void aFolderThatIsOnlySlowIsWaitedFor() {
        Scene scene = new Scene(5, COUNT);
        long end = ingestInMidSecond(scene);
        scene.machine(FOLDER).setCpuTaskMicros(40_000);
        scene.world.runUntil(() -> !scene.results().isEmpty(), 2000);
        assertThat(scene.world.wallMs() - end).isGreaterThan(20);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(total(scene, "rerun", StepCounts::ranForOthers)).isZero();
    }

    @Test
    void aLostPartialIsFoldedAgainByItsFolder() {
        Scene scene = new Scene(5, COUNT);
        long end = ingestInMidSecond(scene);
        scene.world.runUntil(() -> scene.world.wallMs() >= end - 5, 1000);
        List<String> others = IntStream.range(0, FOLDER)
                .mapToObj(node -> scene.machine(node).address())
                .toList();
        scene.world.network().partitionOneWay(List.of(scene.machine(FOLDER).address()), others);
        scene.world.runFor(25);
        scene.world.network().heal();
        scene.world.runFor(300);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(total(scene, "rerun", StepCounts::ranForOthers)).isEqualTo(ROWS);
    }

    @Test
    void manyFoldersAlertsAreCombinedWithNoRerun() {
        int nodes = 20;
        Scene scene = new Scene(nodes, "SELECT id FROM s");
        scene.subscribe(0);
        for (int round = 0; round < 20; round++) {
            for (int node = 0; node < nodes; node++) {
                var unused = scene.ingest(node, node, 1);
            }
            scene.world.runFor(50);
        }
        scene.world.runFor(300);
        LongStream rows = scene.lines.stream()
                .filter(ResultLine.Window.class::isInstance)
                .mapToLong(line -> ((ResultLine.Window) line).rowCount());
        assertThat(rows.sum()).isEqualTo(20L * nodes);
        assertThat(total(scene, "combine", StepCounts::ranForOthers)).isGreaterThan(10L * nodes);
        assertThat(total(scene, "rerun", StepCounts::ranForOthers)).isZero();
    }

    private static long rerunRowsAfter(Consumer<Machine> fault, long withinMs) {
        Scene scene = new Scene(5, COUNT);
        long end = ingestInMidSecond(scene);
        fault.accept(scene.machine(FOLDER));
        scene.world.runUntil(() -> !scene.results().isEmpty(), 2000);
        assertThat(scene.results()).containsExactly((long) ROWS);
        assertThat(scene.world.wallMs() - end).isLessThan(withinMs);
        return total(scene, "rerun", StepCounts::ranForOthers);
    }

    /** Gives the second's end. */
    private static long ingestInMidSecond(Scene scene) {
        scene.subscribe(0);
        scene.world.runFor(3000 - scene.world.wallMs() % 1000 + 800);
        long acceptedAt = scene.await(scene.ingest(FOLDER, 1, ROWS)).acceptedAt();
        scene.world.runFor(20);
        return acceptedAt - acceptedAt % 1000 + 1000;
    }

    static long total(Scene scene, String step, ToLongFunction<StepCounts> count) {
        scene.world.runFor(1000);
        return scene.await(scene.node(0).status()).nodes().stream()
                .flatMap(node -> node.steps().stream())
                .filter(counts -> counts.step().equals(step))
                .mapToLong(count)
                .sum();
    }
}
