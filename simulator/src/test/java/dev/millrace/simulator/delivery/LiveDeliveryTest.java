package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are the simulator's, so they are the same on every run. Node 0 is a replica, and node 3 is not. */
final class LiveDeliveryTest {
    private final Rig rig = new Rig(1, 4);
    private final List<String> names = rig.createQueries(9);

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void windowsArriveAsSoonAsTheyClose(int node) {
        rig.world.runFor(3_000);
        Reader fromStart = rig.read(node, names, 0L);
        Reader fromNow = rig.read(node, names.subList(0, 4), null);
        rig.world.runFor(500);
        fromStart.resetMeasures();
        rig.world.runFor(10_000);

        fromStart.assertComplete();
        fromNow.assertComplete();
        assertThat(fromNow.lines.get(0)).isInstanceOf(ResultLine.Progress.class);
        assertThat(fromNow.linesOf(ResultLine.Progress.class)).hasSizeBetween(100, 110);
        assertThat(fromStart.longestDelayMs).isLessThanOrEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void losingAnyReplicaCostsNothing(int replica) {
        Reader reader = rig.read(3, names, 0L);
        for (int round = 0; round < 10; round++) {
            rig.world.runFor(3_000 + 10 * round);
            reader.resetMeasures();
            rig.node(replica).machine.pause();
            rig.world.runFor(2_000);
            assertThat(reader.longestDelayMs).isLessThanOrEqualTo(3);
            assertThat(reader.longestStallMs).isLessThanOrEqualTo(500);
            rig.node(replica).machine.resume();
        }
        reader.assertComplete();
    }

    @Test
    void aNodeThatIsLateToWriteKeepsItsSubscribersLive() {
        Reader reader = rig.read(0, names, 0L);
        rig.world.runFor(1_000);
        reader.resetMeasures();
        reader.isBlameless = true;
        reader.setBlocked(true);
        rig.world.runFor(2_000);
        reader.setBlocked(false);
        rig.world.runFor(500);
        assertThat(reader.longestDelayMs).isLessThanOrEqualTo(3);
        reader.assertComplete();
    }

    @Test
    void aLaggingLocalReplicaCostsNothing() {
        Reader reader = rig.read(0, names, 0L);
        rig.world.runFor(1_000);
        reader.resetMeasures();
        rig.node(0).stalled.addAll(Rig.SHARDS);
        rig.world.runFor(5_000);
        assertThat(reader.longestDelayMs).isLessThanOrEqualTo(3);

        rig.node(0).stalled.clear();
        rig.world.runFor(2_000);

        reader.assertComplete();
    }

    @Test
    void twoLaggingReplicasArePassedOver() {
        Reader reader = rig.read(0, names, 0L);
        for (int other : List.of(1, 2)) {
            rig.world.runFor(6_000);
            reader.resetMeasures();
            List.of(0, other).forEach(id -> rig.node(id).stalled.addAll(Rig.SHARDS));
            rig.world.runFor(2_000);
            assertThat(reader.longestDelayMs).isLessThan(350);
            rig.nodes.forEach(node -> node.stalled.clear());
        }
        reader.assertComplete();
    }

    @Test
    void aSlowShardHoldsBackProgressButNotOtherWindows() {
        Reader reader = rig.read(3, names, 0L);
        rig.world.runFor(1_000);
        long stalledAt = rig.time();
        rig.nodes.forEach(node -> node.stalled.add(Rig.WINDOWS));
        rig.world.runFor(5_000);
        assertThat(reader.progress).isLessThanOrEqualTo(stalledAt);
        assertThat(reader.linesOf(ResultLine.Window.class)).anyMatch(window -> window.end() > rig.time() - 300);

        rig.nodes.forEach(node -> node.stalled.clear());
        rig.world.runFor(1_000);
        reader.assertComplete();
    }

    @Test
    void aSlowSubscriberFallsBehindAloneAndCatchesUp() {
        Reader slow = rig.read(0, names, 0L);
        Reader quick = rig.read(0, names, 0L);
        rig.world.runFor(1_000);
        quick.resetMeasures();
        slow.setBlocked(true);
        rig.world.runFor(1_000);
        int given = slow.lines.size();
        rig.world.runFor(20_000);
        assertThat(slow.lines).hasSize(given);

        slow.setBlocked(false);
        rig.world.runFor(1_000);
        slow.resetMeasures();
        rig.world.runFor(1_000);
        for (Reader reader : List.of(slow, quick)) {
            reader.assertComplete();
            assertThat(reader.longestDelayMs).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void idleSubscriptionsShareOneHeartbeatFromEachReplicaAndEndedOnesCostNothing() {
        names.forEach(name -> rig.script.silence(rig.script.lives(name).get(0)));
        List<Reader> readers =
                IntStream.range(0, 50).mapToObj(any -> rig.read(3, names, null)).toList();
        rig.world.runFor(2_000);
        assertThat(framesIn(10_000)).isBetween(2 * 100L, 3 * 110L);

        readers.forEach(Reader::cancel);
        rig.world.runFor(300);
        assertThat(framesIn(10_000)).isZero();
    }

    @Test
    void aNodeWithNoTicksOrNoReplicasSaysSo() {
        Reader withoutTicks = rig.read(0, names, 0L);
        Reader withoutReplicas = rig.read(3, names, 0L);
        rig.world.runFor(1_000);
        rig.node(0).cutOff = true;
        rig.world.network().isolate(rig.node(3).machine.address());
        rig.world.runFor(1_800);
        assertThat(withoutTicks.error).isNull();
        assertThat(withoutReplicas.error).isNull();
        rig.world.runFor(400);
        assertThat(withoutTicks.error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(withoutReplicas.error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void wrongCursorsAreRefused() {
        Reader unknown = rig.read(0, List.of("nobody"), 0L);
        Reader twice = rig.read(0, List.of("q1", "Q1"), 0L);
        Reader negative = rig.read(0, names, -1L);
        Reader empty = rig.read(0, List.of(), 0L);
        rig.world.runFor(100);
        assertThat(unknown.error.code()).isEqualTo(ErrorCode.UNKNOWN_QUERY);
        assertThat(List.of(twice, empty, negative)).allMatch(reader -> reader.error.code() == ErrorCode.BAD_REQUEST);
    }

    private long framesIn(long durationMs) {
        long before = rig.world.network().framesSent();
        rig.world.runFor(durationMs);
        return rig.world.network().framesSent() - before;
    }
}
