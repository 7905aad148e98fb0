package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.world.DiskArchive;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member that does not answer stands for one that has gone back to the older release. */
final class LateFinalizeTest {
    private final World world = new World(2);
    private final Site site;
    private final int origin;
    private final Machine asked;
    private final Machine third;

    LateFinalizeTest() throws IOException {
        DiskArchive.read(Path.of("src/test/resources/kept/0.6.0/disks.zip"), world);
        site = new Site(world, Story.STOP_SECOND + 2);
        String leader = site.await(site.as(Site.ADMIN).status()).leader();
        List<Machine> machines = world.machines();
        int[] others = IntStream.range(0, machines.size())
                .filter(node -> !machines.get(node).address().equals(leader))
                .toArray();
        origin = others[0];
        asked = machines.get(origin);
        third = machines.get(others[1]);
    }

    @Test
    void aNodeThatWasPausedGoesByTheMembersAsTheyAreNow() {
        asked.setBackgroundWaitMicros(1_000_000);
        var reply = site.as(Site.ADMIN, origin).finalizeUpgrade();
        world.runFor(100);
        assertThat(reply).isNotDone();
        asked.pause();
        world.runFor(1000);
        third.pause();
        asked.setBackgroundWaitMicros(0);
        asked.resume();
        world.runFor(20_000);
        third.resume();

        assertThat(reply).isCompletedExceptionally();
        assertStaysAtLevelNineUntilAskedAgain();
    }

    @Test
    void soDoesALeaderThatGetsTheRequestLate() {
        var session = site.as(Site.ADMIN, origin);
        // The last answer is slow, so that the links begin to hold between the questions and the request.
        world.network().setSlowLinks((from, to) -> from.equals(third.address()) && to.equals(asked.address()), 1000);
        var reply = session.finalizeUpgrade();
        world.runFor(500);
        world.network().setSlowLinks((from, to) -> from.equals(asked.address()), 10_000);
        world.runFor(20_000);
        world.network().setSlowLinks((from, to) -> false, 0);

        assertThat(reply).isCompletedExceptionally();
        assertStaysAtLevelNineUntilAskedAgain();
    }

    private void assertStaysAtLevelNineUntilAskedAgain() {
        world.runFor(20_000);
        assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).level()).isEqualTo(9);
        site.await(site.as(Site.ADMIN).finalizeUpgrade());
        world.runFor(1000);
        assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).level()).isEqualTo(10);
    }
}
