package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ParentCheckpointsTest {
    private static final ShardId PARENT = new ShardId(Lane.ALERTS, 0);
    private static final Bytes OLD = Bytes.of(new byte[] {1});
    private static final Bytes NEW = Bytes.of(new byte[] {2});

    /** No timer ever fires. */
    private final Loop loop = (Loop) Proxy.newProxyInstance(
            Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (proxy, method, arguments) -> {
                if (method.getName().equals("execute")) {
                    ((Runnable) arguments[0]).run();
                }
                return null;
            });

    private Bytes onDisk = OLD;
    private int reads;
    private final ParentCheckpoints parents = new ParentCheckpoints(loop, (shard, then) -> {
        reads++;
        then.accept(onDisk);
    });

    @Test
    void oneThatWasKeptForAnEarlierForkDoesNotHideANewerOne() {
        assertThat(read(OLD)).contains(OLD);
        assertThat(read(OLD)).contains(OLD);
        assertThat(reads).isEqualTo(1);

        onDisk = NEW;
        assertThat(read(NEW)).contains(NEW);
        assertThat(read(OLD)).isEmpty();
    }

    private Optional<Bytes> read(Bytes wanted) {
        List<Optional<Bytes>> found = new ArrayList<>();
        parents.read(PARENT, wanted::equals, encoded -> found.add(Optional.ofNullable(encoded)));
        assertThat(found).hasSize(1);
        return found.get(0);
    }
}
