package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After chown, a folder looks as it does when it is restored from a copy. The first of three nodes keeps its own. */
class ChangedOwnersTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final List<Host> others = scene.fleet.hosts().subList(1, 3);

    @KnownBug(value = "L51", shows = "have lost their logs or been restored")
    @Test
    void theClusterGoesOnWithFoldersThatMissedNothing() {
        scene.await(scene.ingest(1, 1, 1));
        startOthersOn(stopOthers());
        scene.await(scene.node(0).status());
        ClusterView view = ((Node) scene.node(0)).view();

        assertThat(view.nextOffset(0)).isEqualTo(1);
        assertThat(view.losses().isEmpty()).isTrue();
    }

    @Test
    void itStopsForFoldersThatAreOlderThanTheirLastStart() {
        List<FakeDisk.Image> old = stopOthers();
        others.forEach(Host::release);
        scene.awaitReady();
        scene.await(scene.ingest(1, 1, 1));
        stopOthers();
        startOthersOn(old);

        assertStopped();
    }

    @Test
    void andForCopiesOfRunningNodes() {
        List<FakeDisk.Image> live = foldersOfOthers();
        scene.await(scene.ingest(1, 1, 1));
        stopOthers();
        startOthersOn(live);

        assertStopped();
    }

    @Test
    void aRestoreIsCaughtThoughTheThirdMissedItWhileItWasDeclaredLost() {
        List<FakeDisk.Image> old = stopOthers();
        String third = scene.machine(0).address();
        scene.world.network().isolate(third);
        others.forEach(Host::release);
        scene.world.runFor(5000);
        scene.await(scene.node(1).setStanding(third, Member.Standing.LOST).exceptionally(unanswered -> null));
        scene.world.runFor(10_000);
        scene.await(scene.node(1).setStanding(third, Member.Standing.LOST).exceptionally(unanswered -> null));
        scene.world.runFor(10_000);
        scene.await(scene.ingest(1, 1, 1));
        stopOthers();
        scene.world.network().heal();
        startOthersOn(old);
        scene.world.runFor(10_000);
        Node node = (Node) scene.node(1);
        boolean goesOn = scene.await(node.status().handle((status, refusal) -> refusal == null));

        assertThat(goesOn
                        && node.view().nextOffset(0) == 0
                        && node.view().losses().isEmpty())
                .as("an acknowledged record is gone, untold")
                .isFalse();
    }

    private List<FakeDisk.Image> stopOthers() {
        for (Host host : others) {
            host.hold();
            host.machine().kill();
        }
        scene.world.runFor(3000);
        return foldersOfOthers();
    }

    private List<FakeDisk.Image> foldersOfOthers() {
        return others.stream().map(host -> host.machine().disk().copy()).toList();
    }

    private void startOthersOn(List<FakeDisk.Image> folders) {
        for (int index = 0; index < others.size(); index++) {
            others.get(index).machine().disk().restoreFileByFile(folders.get(index));
            others.get(index).release();
        }
        scene.world.runFor(5000);
    }

    private void assertStopped() {
        assertThatThrownBy(() -> scene.await(scene.node(0).status()))
                .hasMessageContaining("have lost their logs or been restored");
    }
}
