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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After chown, a folder looks as it does when it is restored from a copy. The first of three nodes keeps its own. */
class ChangedOwnersTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final List<Host> others = scene.fleet.hosts().subList(1, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theVoterThatStayedUpVouchesForTheOthersEachTime(boolean isBehind) {
        for (int round = 0; round < 3; round++) {
            scene.machine(0).disk().setLatencyMicros(isBehind ? 200_000 : 1000, 10);
            assertThat(scene.await(scene.ingest(1, round, 1)).firstOffset()).isEqualTo(round);
            List<FakeDisk.Image> folders = stopOthers();
            scene.machine(0).disk().setLatencyMicros(1000, 10);
            startOthersOn(folders);
            scene.awaitReady();
        }
        ClusterView view = ((Node) scene.node(0)).view();

        assertThat(view.nextOffset(0)).isEqualTo(3);
        assertThat(view.losses().isEmpty()).isTrue();
    }

    @Test
    void itDoesNotForFoldersThatAreOlderThanTheirLastStart() {
        List<FakeDisk.Image> old = stopOthers();
        startOthersOn(old);
        scene.awaitReady();
        scene.await(scene.ingest(1, 1, 1));
        stopOthers();
        startOthersOn(old);

        assertStopped();
    }

    @Test
    void norForCopiesOfRunningNodes() {
        List<FakeDisk.Image> live = foldersOfOthers();
        scene.await(scene.ingest(1, 1, 1));
        stopOthers();
        startOthersOn(live);

        assertStopped();
    }

    @Test
    void norOnceItHasRestartedItself() {
        List<FakeDisk.Image> folders = stopOthers();
        scene.machine(0).kill();
        scene.world.runFor(5000);
        startOthersOn(folders);

        assertStopped();
    }

    @KnownBug(value = "XL51", shows = "an acknowledged record is gone, untold")
    @Test
    void norForARestoreThatItMissedWhileItWasCutOffAndDeclaredLost() {
        List<FakeDisk.Image> old = stopOthers();
        String third = scene.machine(0).address();
        scene.world.network().isolate(third);
        startOthersOn(old);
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
            scene.await(((Node) host.node()).stopVoting());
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
