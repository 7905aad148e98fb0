package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is cut off, and goes on proposing ticks for a moment. The others elect a successor, take records, and lose their disks. */
class DeposedLeaderTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 30})
    void theLossIsToldFromTheLastTickThatWasSeenToCommit(int phaseMs) {
        List<Long> lost = loseTheSuccessorsRecords(phaseMs);

        List<Notice> notices = scene.lines.stream()
                .flatMap(line -> line.noticeFor("q").stream())
                .filter(notice -> notice.cause() == Notice.Cause.LOST)
                .toList();
        assertThat(lost).allMatch(time -> notices.stream().anyMatch(notice -> notice.covers(time)));
        assertThat(notices).allMatch(notice -> notice.from() > lost.get(0) - 300);
    }

    /** Gives their times, and leaves the lines of a subscription to the survivor in the scene. */
    private List<Long> loseTheSuccessorsRecords(int phaseMs) {
        scene.world.runFor(2000);
        String leader = scene.await(scene.node(0).status()).leader();
        int kept = scene.fleet.hosts().stream().map(Host::address).toList().indexOf(leader);
        scene.world.runFor(1000 + phaseMs - scene.world.wallMs() % 50);
        scene.world.network().isolate(leader);
        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        for (int id = 0; id < 40; id++) {
            acks.add(scene.ingest((kept + 1 + id % 2) % 3, id, 1));
            scene.world.runFor(10);
        }
        List<Long> times =
                acks.stream().map(ack -> scene.await(ack).acceptedAt()).sorted().toList();
        for (int node : new int[] {(kept + 1) % 3, (kept + 2) % 3}) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
        }
        scene.world.network().heal();
        scene.world.runFor(5000);
        scene.await(scene.node(kept).acceptLoss().exceptionally(unanswered -> null));
        scene.world.runFor(3000);
        scene.awaitReady();
        scene.subscribe(kept);
        scene.world.runFor(500);
        assertThat(scene.results()).isEmpty();
        return times;
    }
}
