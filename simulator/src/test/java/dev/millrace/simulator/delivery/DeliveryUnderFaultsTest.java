package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever happens to one node at a time, on a bad network, each reader gets every window once and in order. */
final class DeliveryUnderFaultsTest {
    private static final int NODES = 5;
    private static final int FAULTS = 10;

    private final List<Reader> readers = new ArrayList<>();
    private Rig rig;
    private RandomGenerator random;
    private List<String> names;
    private List<Integer> replicas = List.of(0, 1, 2);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowComesOnceAndInOrder(long seed) {
        rig = new Rig(seed, NODES, seed % 2 == 0 ? 200_000 : 16 << 20);
        random = rig.world.random();
        names = rig.createQueries(18);
        rig.world.network().setLossRate(random.nextDouble(0.1));
        rig.world.network().setRepeatRate(random.nextDouble(0.1));
        rig.world.network().setReordering(random.nextDouble(0.2), 300);
        rig.world.every(100, this::reconnectReaders);
        for (int fault = 0; fault < FAULTS; fault++) {
            List<String> chosen = names.stream()
                    .filter(name -> name.equals("q0") || random.nextInt(3) == 0)
                    .toList();
            readers.add(rig.read(random.nextInt(NODES), chosen, random.nextBoolean() ? null : 0L));
            recreateSomeQuery();
            Reader slow = readers.get(random.nextInt(readers.size()));
            slow.setBlocked(random.nextBoolean());
            injectFault(rig.node(random.nextInt(NODES)));
            slow.setBlocked(false);
            awaitCopies();
        }
        rig.world.network().setLossRate(0);
        rig.world.network().setReordering(0, 1);
        readers.add(rig.read(0, names, 0L));
        rig.world.runFor(5_000);
        readers.forEach(Reader::assertComplete);
    }

    private void reconnectReaders() {
        for (Reader reader : readers) {
            if (reader.error != null || reader.silenceMs() > 2_500) {
                assertThat(reader.error == null || reader.error.code().retryable())
                        .as("%s in %s", reader.error, rig.world)
                        .isTrue();
                reader.connect(random.nextInt(NODES));
            }
        }
    }

    private void recreateSomeQuery() {
        String name = names.get(random.nextInt(names.size()));
        List<QueryInfo> lives = rig.script.lives(name);
        rig.script.drop(lives.get(lives.size() - 1));
        rig.world.runFor(random.nextBoolean() ? 0 : random.nextInt(500));
        rig.script.create(name, Rig.SHARDS.get(random.nextInt(Rig.SHARDS.size())), Rig.DAY_MS);
    }

    private void injectFault(ScriptedNode node) {
        Machine machine = node.machine;
        FakeDisk.Image old = machine.disk().copy();
        switch (random.nextInt(8)) {
            case 0 -> during(machine::pause, machine::resume);
            case 1 -> during(() -> rig.world.network().isolate(machine.address()), rig.world.network()::heal);
            case 2 -> during(() -> node.stalled.addAll(Rig.SHARDS), node.stalled::clear);
            case 3 -> during(machine::cutPowerMidWrite, node::start);
            case 4 -> restartWith(node, machine.disk()::wipe);
            case 5 -> restartWith(node, () -> machine.disk().restore(old));
            case 6 -> restartWith(node, () -> machine.disk().corrupt("results/" + Rig.WINDOWS + "/manifest"));
            default -> moveShards();
        }
    }

    private void during(Runnable begin, Runnable end) {
        begin.run();
        rig.world.runFor(100 + random.nextInt(4_000));
        end.run();
    }

    private void restartWith(ScriptedNode node, Runnable damage) {
        rig.world.runFor(random.nextInt(2_000));
        during(node.machine::kill, () -> {
            damage.run();
            node.forgetCheckpoints();
            node.start();
        });
    }

    private void moveShards() {
        List<Integer> all = new ArrayList<>(replicas);
        all.add(IntStream.range(0, NODES)
                .filter(id -> !all.contains(id))
                .findFirst()
                .orElseThrow());
        replicas = List.copyOf(all);
        rig.setReplicas(replicas);
        awaitCopies();
        replicas = replicas.subList(1, replicas.size());
        rig.setReplicas(replicas);
    }

    private void awaitCopies() {
        long now = rig.time();
        rig.world.runFor(100);
        assertThat(rig.world.runUntil(
                        () -> replicas.stream().allMatch(id -> rig.node(id).savedThrough() > now), 30_000))
                .as("gaps are filled in %s", rig.world)
                .isTrue();
    }
}
