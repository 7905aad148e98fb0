package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.QueryStop;
import dev.millrace.records.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A query is followed across its stays, and its slices are laid end to end. */
final class SplitDeliveryTest {
    private static final List<Integer> OTHERS = List.of(2, 3, 4);
    private static final List<String> NAMES = List.of("q0", "q1", "wide");

    private Rig rig;
    private QueryInfo wide;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void splitsInThePastRepeatNothingAndSkipNothing(long seed) {
        begin(seed, seed % 4 == 0 ? 10_000 : seed % 4 == 1 ? 2 : 50);
        RandomGenerator random = rig.world.random();
        rig.world.network().setReordering(random.nextDouble(0.2), 100);
        List<Reader> readers =
                new ArrayList<>(List.of(rig.read(0, NAMES, 0L), rig.read(3, NAMES, 0L), rig.read(4, NAMES, 0L)));
        ShardId shard = wide.shard();
        long floor = rig.time();
        for (int[] bounds : new int[][] {{}, {100, 200}, {30}}) {
            rig.world.runFor(200 + random.nextInt(1_000));
            // The parent's replicas are behind or ahead, and one node hears of the split late.
            rig.nodes.stream()
                    .filter(node -> random.nextBoolean())
                    .forEach(node -> node.stalled.addAll(node.shards.keySet()));
            rig.node(3 + random.nextInt(2)).cutOff = true;
            readers.get(0).setBlocked(random.nextBoolean());
            rig.world.runFor(random.nextInt(600));
            floor = shard.lane().epochStart(floor + 199 + random.nextLong(rig.time() - floor - 150));
            floor = Math.min(floor, shard.lane().epochStart(rig.time()));
            shard = rig.script.split(wide, shard, floor, OTHERS, bounds).get(0);
            rig.world.runFor(40);
            rig.nodes.forEach(node -> node.stalled.clear());
            rig.world.runFor(random.nextInt(600));
            rig.nodes.forEach(node -> node.cutOff = false);
            readers.get(0).setBlocked(false);
            readers.get(1).connect(random.nextInt(5));
        }
        readers.add(rig.read(1, NAMES, 0L));
        rig.world.runFor(4_000);
        readers.forEach(Reader::assertComplete);
    }

    @Test
    void aWindowWaitsForItsSlowestSliceAndOtherQueriesDoNot() {
        begin(1, 50);
        List<ShardId> slices =
                rig.script.split(wide, wide.shard(), wide.shard().lane().epochStart(rig.time()), OTHERS, 128);
        Reader reader = rig.read(0, NAMES, 0L);
        rig.world.runFor(1_000);
        rig.nodes.forEach(node -> node.stalled.add(slices.get(1)));
        long stalledAt = rig.time();
        rig.world.runFor(20_000);

        assertThat(reader.linesOf(ResultLine.Window.class))
                .filteredOn(window -> window.end() > stalledAt)
                .extracting(window -> window.query().name().written())
                .containsOnly("q0", "q1");
        assertThat(reader.progress).isLessThanOrEqualTo(stalledAt);

        rig.nodes.forEach(node -> node.stalled.clear());
        rig.world.runFor(2_000);
        reader.assertComplete();
        reader.cancel();
        rig.world.runFor(100);
        assertThat(rig.node(0).share(MemoryUse.SUBSCRIBERS).usedBytes()).isZero();
    }

    @Test
    void workThatADropAbandonsEndsInAnErrorAlone() {
        begin(2, 50);
        Reader reader = rig.read(3, List.of("wide"), 0L);
        rig.world.runFor(1_000);
        rig.nodes.forEach(node -> node.stalled.add(wide.shard()));
        QueryStop stop = new QueryStop(wide.id(), wide.shard().lane().epochStart(rig.time() - 400) + 1, "abandoned");
        rig.world.runFor(1_000);
        rig.script.change(new Change.QueryStopped(stop, wide.shard(), rig.time() + Script.TICK_MS));
        rig.script.drop(wide);
        Reader late = rig.read(0, List.of("wide"), 0L);
        rig.world.runFor(500);

        for (Reader each : List.of(reader, late)) {
            assertThat(each.linesOf(ResultLine.Stopped.class)).hasSize(1);
            assertThat(each.linesOf(ResultLine.Ended.class)).isEmpty();
        }
        assertThat(late.linesOf(ResultLine.Window.class)).isNotEmpty().allMatch(window -> window.end() < stop.at());
    }

    @Test
    void aCursorInARetiredShardIsPastRetention() {
        begin(3, 1);
        long edge = wide.shard().lane().epochStart(rig.time());
        ShardId first = rig.script.split(wide, wide.shard(), edge, OTHERS).get(0);
        rig.world.runFor(2_000);
        rig.script.split(wide, first, edge + 1_000, OTHERS);
        rig.script.change(new Change.ForkStaged(first, Fork.Stage.RETIRED));
        rig.world.runFor(100);
        Reader early = rig.read(0, List.of("wide"), edge);
        Reader later = rig.read(0, List.of("wide"), edge + 1_000);
        rig.world.runFor(1_000);

        assertThat(early.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
        later.assertComplete();
    }

    private void begin(long seed, int rowCount) {
        rig = new Rig(seed, 5);
        wide = rig.script.create("wide", Rig.WINDOWS, Rig.DAY_MS);
        rig.script.setRowCount(wide, rowCount);
        rig.createQueries(2);
        rig.world.runFor(400);
    }
}
