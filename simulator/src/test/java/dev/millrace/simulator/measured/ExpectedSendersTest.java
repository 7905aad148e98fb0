package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.Stranded;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log says whom each node expects and for how long, whichever nodes fall silent, restart or come to lead. */
final class ExpectedSendersTest {
    private static final long RARE_MS = 320_000;

    enum Rare {
        ONE_ID,
        NO_ID,
        NEW_IDS,
        NEW_IDS_THAT_FINISH
    }

    private Ward ward;
    private long sequence;

    @ParameterizedTest
    @CsvSource({"1, true, false", "1, false, true", "20, true, true", "20, false, false"})
    void aSenderThatHadStoppedLapsesThoughItsNodeIsDead(int requests, boolean hasId, boolean leaderDiesToo) {
        ward = Ward.forMinutes(5, ON_CLOCK);
        ward.gateway("steady", () -> ward.well, 3_000, 1_000, 0);
        for (int request = 0; request < requests; request++) {
            ward.read(ward.sick, hasId ? next() : null);
            ward.runFor(200);
        }
        long lastAt = ward.now();
        ward.runFor(5_000);
        ward.kill(ward.sick);
        if (leaderDiesToo) {
            ward.kill(ward.firstLeader);
        }
        ward.runFor(320_000);

        assertThat(ward.spells().markedBefore()).isBetween(lastAt + 299_000, lastAt + 305_000);
        assertThat(ward.spells().delayedBefore()).isLessThan(lastAt + 305_000);
    }

    @ParameterizedTest
    @CsvSource({"10000, false", "200, true"})
    void oneWhoseRequestWasDueDoesNot(long periodMs, boolean takesNewIds) {
        ward = Ward.forMinutes(5, ON_CLOCK);
        for (int request = 0; request < 4; request++) {
            ward.runFor(periodMs);
            ward.read(ward.sick, takesNewIds ? new ProducerNumber("run" + request, 0) : next());
        }
        ward.runFor(periodMs - 1);
        ward.kill(ward.sick);
        ward.kill(ward.firstLeader);
        ward.runFor(340_000);

        assertThat(ward.spells().markedBefore()).isGreaterThan(ward.now());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProducerThatHasFinishedIsAwaitedAtNoNode(boolean isFrozenFirst) {
        ward = new Ward(5, ON_CLOCK);
        ward.read(ward.sick, next());
        ward.read(ward.sick, next());
        ward.runFor(500);
        if (isFrozenFirst) {
            ward.sick.machine().pause();
            ward.runFor(1_000);
        }
        finish(ward.well, "gateway");
        ward.runFor(1_000);
        ward.sick.machine().pause();
        ward.runFor(30_000);

        assertThat(served()).isEmpty();
        assertThat(ward.spells().markedBefore()).isZero();
    }

    @Test
    void andEndsNoOthersWait() {
        ward = new Ward(5, ON_CLOCK);
        ward.desk.world.every(100, () -> ward.read(ward.sick, next()));
        ward.runFor(2_000);
        ward.read(ward.sick, new ProducerNumber("once", 0));
        ward.runFor(500);
        finish(ward.sick, "once");
        ward.runFor(1_000);

        assertThat(served()).containsExactly(new Stranded.Sender(0, ProducerNumber.hashOf("gateway")));
    }

    @ParameterizedTest
    @EnumSource
    void aRareSenderIsAwaitedAfterARestart(Rare sender) {
        ward = Ward.forMinutes(5, ON_CLOCK);
        report(sender);
        ward.runFor(RARE_MS);
        report(sender);
        ward.runFor(5_000);
        ward.sick.machine().kill();
        ward.runFor(RARE_MS - 6_000);
        ward.sick.machine().pause();
        ward.runFor(1_000);
        long sentAt = ward.now();
        ward.read(ward.sick, numberOf(sender));
        ward.runFor(11_000);
        ward.sick.machine().resume();
        ward.runFor(25_000);

        assertThat(ward.view().nextOffset(0)).isEqualTo(3);
        assertThat(ward.shortAndUnmarked(sentAt - 1_000, sentAt + 2_000)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAnElectionNorARestartForgetsThatAProducerTakesTurns(boolean restarts) {
        ward = new Ward(5, ON_CLOCK);
        List<Host> nodes = List.of(ward.sick, ward.well);
        boolean[] isResting = {false};
        long[] turn = {0};
        ward.gateway("gateway", () -> isResting[0] ? ward.well : nodes.get((int) (turn[0]++ % 2)), 3_000, 1_000, 0);
        ward.runFor(5_000);
        isResting[0] = true;
        if (restarts) {
            ward.sick.machine().kill();
            ward.desk.world.runUntil(
                    () -> ward.sick.node() != null
                            && ((Node) ward.sick.node()).ticks().self() != null,
                    30_000);
            ward.runFor(300);
        }
        ward.sick.machine().pause();
        ward.runFor(1_000);
        ward.kill(ward.firstLeader);
        ward.runFor(15_000);
        long from = ward.now();
        isResting[0] = false;
        ward.runFor(45_000);

        assertThat(ward.shortAndUnmarked(from, from + 15_000)).isEmpty();
        assertThat(ward.distortedAndUnmarked(from, from + 15_000, 8, 12)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20, 200})
    void aNodeThatWakesMarksNothingForAProducerThatLeftIt(long deafMs) {
        ward = new Ward(5, ON_CLOCK);
        Host[] entry = {ward.sick};
        ward.gateway(
                "gateway",
                () -> {
                    Host node = entry[0];
                    entry[0] = node.machine().isPaused() ? ward.well : node;
                    return node;
                },
                1_000,
                1_000,
                0);
        ward.runFor(5_000);
        ward.sick.machine().pause();
        ward.desk.world.network().isolate(ward.sick.address());
        ward.runFor(14_000);
        long wokeAt = ward.now();
        ward.sick.machine().resume();
        ward.desk.world.after(deafMs, ward.desk.world.network()::heal);
        ward.runFor(8_000);

        assertThat(ward.spells().delayedBefore()).isLessThan(wokeAt);
    }

    @Test
    void aRequestThatAStartingNodeTookDoesNotSeemToHaveGoneElsewhere() {
        ward = new Ward(5, ON_CLOCK);
        ward.read(ward.sick, next());
        ward.runFor(20_000);
        ward.sick.machine().disk().setLatencyMicros(50_000, 1_000);
        Object first = ward.sick.node();
        ward.sick.machine().kill();
        ward.desk.world.runUntil(() -> ward.sick.node() != null && ward.sick.node() != first, 30_000);
        ward.read(ward.sick, next());
        ward.runFor(15_000);

        assertThat(ward.view().nextOffset(0)).isEqualTo(2);
        assertThat(served()).hasSize(1);
    }

    @Test
    void aProducerThatMovesToACrowdedNodeIsSeenToMove() {
        ward = Ward.forMinutes(5, ON_CLOCK);
        for (int producer = 0; producer < 1_100; producer++) {
            ward.read(ward.well, new ProducerNumber("meter" + producer, 0));
            ward.runFor(2);
        }
        ward.gateway("gateway", () -> ward.sick.machine().isPaused() ? ward.well : ward.sick, 600, 1_000, 0);
        ward.runFor(5_000);
        long from = ward.now();
        ward.sick.machine().pause();
        ward.runFor(30_000);

        assertThat(ward.spells().delayedBefore()).isLessThan(from + 10_000);
    }

    private void report(Rare sender) {
        ProducerNumber number = numberOf(sender);
        ward.read(ward.sick, number);
        if (sender == Rare.NEW_IDS_THAT_FINISH) {
            ward.desk.world.after(300, () -> finish(ward.sick, number.producerId()));
        }
    }

    private @Nullable ProducerNumber numberOf(Rare sender) {
        return switch (sender) {
            case ONE_ID -> next();
            case NO_ID -> null;
            case NEW_IDS, NEW_IDS_THAT_FINISH -> new ProducerNumber("run" + sequence++, 0);
        };
    }

    private void finish(Host node, String id) {
        ProducerNumber end = new ProducerNumber(id, 0, new Condition.Stated(SentThrough.END, null, false));
        ward.desk.fleet.call(
                "ingest", node, api -> api.ingest("s", RecordFormat.BINARY, Bytes.EMPTY, end), ack -> {}, error -> {});
    }

    private Set<Stranded.Sender> served() {
        return ward.view().sendersOf(ward.view().member(ward.sick.address()));
    }

    private ProducerNumber next() {
        return new ProducerNumber("gateway", sequence++);
    }
}
