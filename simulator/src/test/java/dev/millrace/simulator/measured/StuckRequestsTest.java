package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tree;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream goes on past a silent node only on proof that no request of its producers lies there. */
final class StuckRequestsTest {
    private static final String NO_WATERMARK = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT);";

    private Ward ward;
    private long sequence;

    @ParameterizedTest
    @CsvSource({"4900, 100", "3970, 40", "4930, 0", "2450, 150"})
    void aHoldLastsUntilTheLastOfSeveralRequestsInFlightHasTimedOut(long timeoutMs, long phaseMs) {
        ward = new Ward(3, ON_CLOCK);
        ward.runFor(phaseMs + 1);
        Host[] entry = {ward.sick};
        ward.desk.world.every(200, () -> {
            boolean[] isRetry = {false};
            Supplier<Host> nodes = () -> {
                entry[0] = isRetry[0] ? ward.well : entry[0];
                isRetry[0] = true;
                return entry[0];
            };
            ward.send(nodes, next(), List.of(ward.now()), timeoutMs, () -> {});
        });
        long from = freezeAfter(8_000);
        ward.runFor(25_000);

        assertThat(ward.shortAndUnmarked(from, from + 15_000)).isEmpty();
        assertThat(ward.markedIn("measured", from, from + 20_000)).isZero();
    }

    /** A proxy may also rest a node that has failed, and then try it again. */
    @ParameterizedTest
    @CsvSource({"0, 40000", "10000, 60000", "30000, 90000", "10000, 400000"})
    void aProducerBehindABalancerHasNotLeftAFrozenNode(long restMs, long frozenMs) {
        ward = Ward.forMinutes(3, ON_CLOCK);
        ward.gateway("gateway", inTurn(restMs), 3_000, 1_000, 0);
        long from = freezeAfter(8_000);
        ward.runFor(frozenMs + 25_000);

        assertThat(ward.shortAndUnmarked(from, from + frozenMs)).isEmpty();
        assertThat(ward.distortedAndUnmarked(from, from + frozenMs, 8, 12)).isEmpty();
    }

    @Test
    void itCostsNoMarkWhileItsRequestsGetThrough() {
        ward = Ward.forMinutes(3, ON_CLOCK);
        ward.gateway("gateway", inTurn(1_000_000), 500, 1_000, 0);
        long from = freezeAfter(8_000);
        ward.runFor(60_000);

        assertThat(ward.markedIn("measured", from, from + 55_000)).isZero();
        assertThat(ward.markedIn("arrival", from + 6_000, from + 55_000)).isZero();
        assertThat(ward.spells().holds().lastUntil()).isLessThan(from + 5_000);
        ward.runFor(250_000);
        assertThat(ward.view().sendersOf(sick())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 25000", "false, 320000"})
    void norForLongIfItOnlySlowsDown(boolean isKilled, long leftByMs) {
        ward = Ward.forMinutes(3, NO_WATERMARK);
        Supplier<Host> nodes = inTurn(0);
        for (int request = 0; request < 50; request++) {
            ward.read(nodes.get(), next());
            ward.runFor(100);
        }
        ward.desk.world.every(6_000, () -> ward.read(ward.well, next()));
        if (isKilled) {
            ward.kill(ward.sick);
        } else {
            ward.sick.machine().pause();
        }
        ward.runFor(leftByMs);

        assertThat(ward.view().sendersOf(sick())).isEmpty();
    }

    @Test
    void norHasOneWhoseNumbersHaveGaps() {
        ward = new Ward(3, ON_CLOCK);
        Supplier<Host> nodes = inTurn(0);
        ward.desk.world.every(2_000, () -> ward.read(nodes.get(), new ProducerNumber("gateway", ward.now())));
        for (int round = 0; round < 3; round++) {
            long from = freezeAfter(20_000);
            ward.runFor(12_000);
            ward.sick.machine().resume();
            ward.runFor(12_000);

            assertThat(ward.shortAndUnmarked(from, from + 12_000)).isEmpty();
        }
    }

    @Test
    void oneThatChoosesItsNodesItselfLeavesAtOnce() {
        ward = new Ward(3, ON_CLOCK);
        Supplier<Host> nodes = inTurn(0);
        ward.desk.world.every(2_000, () -> {
            Host node = nodes.get();
            node = node.machine().isPaused() ? ward.well : node;
            ProducerNumber number = next();
            node.node().noteFollower(number);
            ward.read(node, number);
        });
        long from = freezeAfter(20_500);
        ward.runFor(40_000);

        assertThat(ward.markedIn("measured", from, from + 35_000)).isZero();
        assertThat(ward.spells().delayedBefore()).isLessThan(from + 6_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anElectionDoesNotForgetARequestThatIsStuck(boolean isKilled) {
        ward = new Ward(5, ON_CLOCK);
        Host[] entry = {ward.sick};
        ward.desk.world.every(250, () -> {
            ward.read(entry[0], next());
            entry[0] = ward.sick.machine().isPaused() ? ward.well : entry[0];
        });
        long from = freezeAfter(8_100);
        ward.runFor(6_000);
        changeLeader(isKilled);
        ward.runFor(8_000);
        ward.sick.machine().resume();
        ward.runFor(10_000);

        assertThat(ward.shortAndUnmarked(from - 1_000, from + 15_000)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 200, 250, 300})
    void norTheStartOfAStall(long afterMs) {
        ward = new Ward(5, NO_WATERMARK + count("fine", "TUMBLE(s, accepted_at, INTERVAL '100 ms')"));
        ward.desk.world.every(10, () -> ward.read(ward.sick, next()));
        long from = freezeAfter(4_990);
        ward.runFor(afterMs);
        changeLeader(false);
        ward.runFor(6_000);

        assertThat(ward.lines("fine"))
                .filteredOn(ResultLine.StreamNotice.class::isInstance)
                .anyMatch(line -> ((ResultLine.StreamNotice) line).notice().covers(from + 100));
    }

    @Test
    void aVouchThatLayInARelayShowsNothingOfTheTimeSince() {
        ward = new Ward(20, NO_WATERMARK);
        Tree tree = ward.view().topology().tree();
        Host child = ward.desk.fleet.hosts().stream()
                .filter(host -> tree.parentOf(ward.view().member(host.address())) != null)
                .findAny()
                .orElseThrow();
        Machine relay = ward.desk.world.machine(
                tree.parentOf(ward.view().member(child.address())).address());
        ward.desk.world.every(10, () -> ward.read(child, next()));
        ward.runFor(3_000);
        relay.pause();
        ward.runFor(60);
        child.machine().pause();
        long from = ward.now();
        ward.runFor(220);
        relay.resume();
        ward.runFor(2_000);

        assertThat(ward.view().shortfalls().delays().get(0)).singleElement().matches(delay -> delay.from() < from + 80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBacklogAfterALateFailoverIsMarked(boolean isDeclaredLost) {
        ward = new Ward(4, NO_WATERMARK);
        Host[] entry = {ward.sick};
        ward.gateway("gateway", () -> entry[0], 3_000, 4, 0);
        ward.runFor(8_000);
        ward.kill(ward.sick);
        ward.runFor(45_000);
        if (isDeclaredLost) {
            ward.desk.await(ward.well.node().setStanding(ward.sick.address(), Member.Standing.LOST));
            ward.runFor(5_000);
        }
        long from = ward.now();
        entry[0] = ward.well;
        ward.runFor(70_000);

        assertThat(ward.distortedAndUnmarked(from, from + 65_000, 7, 13)).isEmpty();
        assertThat(ward.spells().delayedBefore()).isLessThan(ward.now());
    }

    @ParameterizedTest
    @CsvSource({"true, 8000", "false, 8000", "false, 45000", "false, 100000"})
    void aStallInAReplayOfSeveralProducersLeavesNoWindowShortAndUnmarked(boolean isOfAll, long frozenMs) {
        ward = new Ward(3, ON_DATA);
        long behindMs = 2 * 86_400_000;
        ward.gateway("first", () -> ward.well, 200_000, 1_000, behindMs);
        ward.gateway("second", () -> ward.sick, 200_000, 30, behindMs);
        ward.runFor(8_000);
        long from = ward.now() - behindMs;
        List<Host> frozen = isOfAll ? ward.desk.fleet.hosts() : List.of(ward.sick);
        frozen.forEach(host -> host.machine().pause());
        ward.runFor(frozenMs);
        frozen.forEach(host -> host.machine().resume());
        ward.runFor(40_000);

        assertThat(ward.shortAndUnmarked(from - 2_000, from + frozenMs + 30_000))
                .isEmpty();
        assertThat(ward.markedIn(
                        "measured", from + (frozenMs > 20_000 ? frozenMs + 15_000 : 0), from + frozenMs + 30_000))
                .isZero();
    }

    @Test
    void producersThatOnlyFollowEachOtherInAReplayGetNoMark() {
        ward = new Ward(3, ON_DATA);
        ward.send(() -> ward.sick, new ProducerNumber("first", 0), List.of(HISTORY), 60_000, () -> {});
        ward.runFor(500);
        for (int run = 0; run < 30; run++) {
            List<Long> rows = List.of(HISTORY + 1_000L * run);
            ward.send(() -> ward.well, new ProducerNumber("run" + run, 1), rows, 60_000, () -> {});
            if (run == 5) {
                ward.kill(ward.sick);
            }
            ward.runFor(1_000);
        }

        assertThat(ward.markedIn("measured", HISTORY, HISTORY + 30_000)).isZero();
        assertThat(ward.view().watermarks(0).at(ward.view().time())).isEqualTo(HISTORY + 27_000);
    }

    /** Neither fresh stamps nor unbroken numbers show that a producer has no rows left, or that it took every reading. */
    @Test
    void aWindowThatHoldsAWholeStallIsMarked() {
        ward = new Ward(3, ON_CLOCK + count("long", "HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '20 s')"));
        ward.desk.world.every(100, () -> {
            if (!ward.sick.machine().isPaused()) {
                ward.read(ward.sick, next());
            }
        });
        long from = freezeAfter(22_000);
        ward.runFor(3_000);
        ward.sick.machine().resume();
        ward.runFor(30_000);

        assertThat(Desk.only(ResultLine.Window.class, ward.lines("long")))
                .filteredOn(window -> window.start() < from + 3_000 && window.end() > from + 200)
                .hasSizeGreaterThan(20)
                .allMatch(ResultLine.Window::gap);
    }

    private void changeLeader(boolean isKilled) {
        if (isKilled) {
            ward.kill(ward.firstLeader);
        } else {
            var unused = ((Node) ward.firstLeader.node()).handOverLead();
        }
    }

    /** After a request has gone to the frozen node, it passes that over for so long. */
    private Supplier<Host> inTurn(long restMs) {
        List<Host> hosts = ward.desk.fleet.hosts();
        long[] turn = {0};
        long[] restsUntil = {0};
        return () -> {
            Host host = hosts.get((int) (turn[0]++ % hosts.size()));
            if (host.machine().isPaused() && ward.now() < restsUntil[0]) {
                return ward.well;
            }
            restsUntil[0] = host.machine().isPaused() ? ward.now() + restMs : restsUntil[0];
            return host;
        };
    }

    private long freezeAfter(long ms) {
        ward.runFor(ms);
        ward.sick.machine().pause();
        return ward.now();
    }

    private Member sick() {
        return ward.view().member(ward.sick.address());
    }

    private ProducerNumber next() {
        return new ProducerNumber("gateway", sequence++);
    }
}
