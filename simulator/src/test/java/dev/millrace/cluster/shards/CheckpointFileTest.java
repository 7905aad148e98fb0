package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FreeHeap;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointFileTest {
    private static final long TIME = World.START_WALL_MS;
    private static final Checkpoint LARGE = new Checkpoint(TIME, 7, Bytes.of(new byte[1 << 20]));

    private final World world = new World(1);
    private final List<Long> spent = new ArrayList<>();
    private final List<@Nullable Bytes> answers = new ArrayList<>();
    private final CheckpointFile file = open();
    private boolean isHeapFull;

    @BeforeEach
    void save() {
        file.write(LARGE, () -> {});
        world.runFor(1000);
    }

    @Test
    void aLargeOneIsReadForAPeerOnlyIfItIsLater() {
        file.readForPeer(TIME, answers::add);
        world.runFor(1000);
        assertThat(answers).singleElement().isNull();
        assertThat(spent).isEmpty();

        file.readForPeer(TIME - 1, answers::add);
        world.runFor(1000);
        assertThat(answers).last().isEqualTo(Checkpoint.CODEC.encode(LARGE));
        assertThat(spent).hasSize(1).allMatch(bytes -> bytes > LARGE.state().length());
    }

    @Test
    void aFullHeapNeverTellsAPeerThatThereIsNone() {
        isHeapFull = true;
        file.readForPeer(TIME - 1, answers::add);
        world.runFor(10_000);

        assertThat(answers).isEmpty();
        assertThat(spent).as("the peer asks again, so this node does not").hasSize(1);
    }

    @Test
    void itsOwnReplicaGetsItOnceThereIsRoom() {
        isHeapFull = true;
        file.read(answers::add);
        world.runFor(10_000);
        assertThat(answers).isEmpty();

        isHeapFull = false;
        world.runFor(10_000);
        assertThat(answers).containsExactly(Checkpoint.CODEC.encode(LARGE));
    }

    private CheckpointFile open() {
        FreeHeap heap = new FreeHeap() {
            @Override
            public <T> T spend(long bytes, Supplier<T> work) {
                spent.add(bytes);
                if (isHeapFull) {
                    throw new OutOfMemoryError("simulated");
                }
                return work.get();
            }
        };
        Environment plain = world.machine("a").start();
        Environment measured = new Environment(
                plain.address(),
                plain.clock(),
                plain.loop(),
                plain.random(),
                plain.network(),
                plain.disk(),
                new MemoryAccount(80 << 20, 80 << 20, heap),
                plain.cpu(),
                plain.cpuCount(),
                plain.background(),
                plain.io(),
                plain.logIo());
        return new CheckpointFile(measured, measured.newIoQueue(), new ShardId(Lane.WHOLE_SECONDS, 8));
    }
}
