package dev.millrace.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharingTest {
    private final World world = new World(1);
    private final List<String> seen = new ArrayList<>();

    @Test
    void aLaterUserSlowsAnEarlierOne() {
        TimeShare core = new TimeShare(world.events(), 1);
        core.use(10 * World.NANOS_PER_MS, note("long"));
        core.after(6 * World.NANOS_PER_MS, note("part of long"));
        world.after(4, () -> core.use(3 * World.NANOS_PER_MS, note("short")));
        world.runFor(20);
        assertThat(seen).containsExactly("part of long at 8", "short at 10", "long at 13");
    }

    @Test
    void noUserGetsMoreThanOneServer() {
        TimeShare cores = new TimeShare(world.events(), 4);
        cores.use(5 * World.NANOS_PER_MS, note("one"));
        cores.use(7 * World.NANOS_PER_MS, note("other"));
        world.runFor(20);
        assertThat(seen).containsExactly("one at 5", "other at 7");
    }

    @Test
    void sendersShareTheirReceiversCard() {
        List.of("a", "b", "c").forEach(address -> world.machine(address).fitCard(1_000_000));
        world.machine("c").start().network().listen((from, frame) -> note(from).run());
        for (String sender : List.of("a", "b")) {
            world.machine(sender).start().network().send("c", Bytes.of(new byte[10_000]), Traffic.BULK);
        }
        world.runFor(30);
        assertThat(seen).containsExactlyInAnyOrder("a at 20", "b at 20");
    }

    @Test
    void aFileInTheCellarReadsAsOneInTheHeap(@TempDir Path folder) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        FileBytes plain = new FileBytes();
        FileBytes stowed = new FileBytes();
        try (Cellar cellar = new Cellar(folder)) {
            for (int round = 0; round < 200; round++) {
                byte[] more = new byte[random.nextInt(1, 50_000)];
                random.nextBytes(more);
                int place = random.nextInt(plain.size() / 2, plain.size() + 1);
                int damage = random.nextInt(12);
                for (FileBytes file : List.of(plain, stowed)) {
                    file.append(Bytes.of(more));
                    switch (damage) {
                        case 0 -> file.truncate(place);
                        case 1 -> file.flip(place, 4);
                        case 2 -> file.zero(place, place + 1);
                        default -> {}
                    }
                }
                stowed.stowIn(cellar);
                int from = random.nextInt(plain.size() + 1);
                assertThat(stowed.read(from, stowed.size())).isEqualTo(plain.read(from, plain.size()));
            }
        }
    }

    private Runnable note(String what) {
        return () -> seen.add(what + " at " + world.nowMs());
    }
}
