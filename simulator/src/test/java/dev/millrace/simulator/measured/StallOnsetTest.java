package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows on {@code accepted_at} that close before a stall is old enough to be called one. */
final class StallOnsetTest {
    private static final String RULES = ON_CLOCK
            + count("q", "TUMBLE(s, accepted_at, INTERVAL '200 ms')")
            + "CREATE QUERY layered AS SELECT COUNT(*) FROM q GROUP BY window_end;"
            + "CREATE QUERY alert AS SELECT kw FROM s;"
            + count("overAlert", "TUMBLE(alert, accepted_at, INTERVAL '200 ms')")
            + "CREATE ALARM low ON TUMBLE(s, accepted_at, INTERVAL '200 ms') RAISE WHEN COUNT(*) < 15;";

    enum Stall {
        PAUSED,
        KILLED,
        CUT_OFF
    }

    enum Seat {
        LEADER,
        VOTER,
        NONE
    }

    private Desk desk;
    private Host host;
    private Machine entry;

    @ParameterizedTest
    @CsvSource({
        "PAUSED, VOTER, 3",
        "PAUSED, LEADER, 3",
        "PAUSED, NONE, 9",
        "PAUSED, NONE, 40",
        "KILLED, VOTER, 3",
        "KILLED, LEADER, 3",
        "CUT_OFF, VOTER, 3",
        "CUT_OFF, LEADER, 3"
    })
    void aWindowThatClosesAsANodeStallsIsMarked(Stall stall, Seat seat, int nodes) {
        begin(nodes, seat);
        long stalledAt = desk.now();
        switch (stall) {
            case PAUSED -> entry.pause();
            case KILLED -> {
                host.hold();
                entry.kill();
            }
            case CUT_OFF -> desk.world.network().isolate(entry.address());
        }
        desk.world.runFor(2_000);
        entry.resume();
        host.release();
        desk.world.network().heal();
        desk.world.runFor(5_000);

        for (String name : List.of("q", "layered", "overAlert", "low")) {
            assertThat(windows(name, stalledAt)).as(name).first().matches(ResultLine.Window::gap);
        }
        assertThat(windows("q", stalledAt - 1_000))
                .filteredOn(window -> window.end() < stalledAt)
                .noneMatch(ResultLine.Window::gap);
    }

    @Test
    void requestsThatStandStillMarkTheWindowsFromWhenTheyWereOverdue() {
        begin(3, Seat.VOTER);
        long stalledAt = desk.now();
        CompletableFuture<Void> step = new CompletableFuture<>();
        host.node().watch("s", step);
        desk.world.runFor(2_000);
        step.complete(null);
        desk.world.runFor(1_000);

        assertThat(windows("q", stalledAt)).extracting(ResultLine.Window::gap).startsWith(false, true, true);
    }

    /** Lag shrinks credit, so requests would wait longer and keep the windows open longer still. */
    @Test
    void windowsThatWaitForSlowRequestsAreNotTheShardsLag() {
        begin(3, Seat.VOTER);
        desk.world.every(10, () -> {
            CompletableFuture<Void> step = new CompletableFuture<>();
            host.node().watch("s", step);
            desk.world.after(440, () -> step.complete(null));
        });

        // A report that is made just as an epoch ends shows it as lag, so several are looked at.
        List<Long> worstLagsMs = new ArrayList<>();
        for (int look = 0; look < 5; look++) {
            desk.world.runFor(250);
            worstLagsMs.add(desk.status().shards().stream()
                    .mapToLong(ClusterStatus.ShardStatus::lagMs)
                    .max()
                    .orElseThrow());
        }

        assertThat(worstLagsMs).anyMatch(lagMs -> lagMs < 100);
        assertThat(desk.view(0).time() - desk.view(0).sealedThrough()).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 120, 280})
    void aHiccupMarksNothingAndDelaysResultsNoLongerThanItLasts(long pauseMs) {
        begin(3, Seat.VOTER);
        long pausedAt = desk.now();
        entry.pause();
        desk.world.runFor(pauseMs);
        entry.resume();
        List<ResultLine> lines = desk.follow(new Cursor("q", pausedAt - 1_000));

        assertThat(Desk.windowsIn(lines)).last().matches(window -> window.end() >= desk.now() - 300);
        desk.world.runFor(3_000);
        assertThat(Desk.only(ResultLine.Window.class, lines)).noneMatch(ResultLine.Window::gap);
    }

    @Test
    void aNodeThatClientsHaveLeftHoldsNoWindowOpen() {
        desk = new Desk(RULES);
        desk.send(desk.now());

        assertThat(desk.world.runUntil(
                        () -> desk.view(0).sealedThrough() < desk.view(0).time(), 310_000))
                .isFalse();
    }

    @Test
    void theFirstRowsThatANodeGetsAreToldOfFromTheStartOfItsStall() {
        desk = new Desk(RULES);
        desk.world.every(10, () -> desk.sendThrough(desk.fleet.hosts().get(0)));
        String leader = desk.status().leader();
        Host idle = desk.fleet.hosts().get(desk.fleet.hosts().get(1).address().equals(leader) ? 2 : 1);
        desk.world.runFor(2_900 - desk.now() % 1_000);
        long stalledAt = desk.now();
        idle.machine().pause();
        desk.sendThrough(idle);
        desk.world.runFor(2_000);
        idle.machine().resume();
        desk.world.runFor(2_000);

        for (String name : List.of("q", "layered", "overAlert", "low")) {
            assertThat(desk.notices(name))
                    .as(name)
                    .anyMatch(notice -> notice.covers(stalledAt) && notice.covers(stalledAt + 2_000));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ALARM quiet ON s RAISE WHEN SILENT FOR 200 MILLISECONDS",
                "CREATE TABLE meters (kw INT PRIMARY KEY); INSERT INTO meters VALUES (1);"
                        + "CREATE ALARM quiet ON s PER kw RAISE WHEN SILENT FOR 1200 MILLISECONDS EXPECTING meters",
                "CREATE ALARM quiet ON s TIMED BY accepted_at RAISE WHEN kw IS NULL FOR 1200 MILLISECONDS",
                "CREATE ALARM quiet ON s TIMED BY accepted_at RAISE WHEN kw > 5;"
                        + "CREATE OR REPLACE ALARM quiet ON s TIMED BY accepted_at"
                        + " RAISE WHEN kw IS NULL FOR 1200 MILLISECONDS"
            })
    void aTimerThatRunsOutInTheFirstMomentsOfAStallIsMarked(String statements) {
        begin(3, Seat.VOTER);
        desk.sql(statements);
        desk.world.runFor(1_000);
        entry.pause();
        desk.world.runFor(2_000);
        entry.resume();
        desk.world.runFor(2_000);

        assertThat(windows("quiet", 0)).isNotEmpty().allMatch(ResultLine.Window::gap);
    }

    @Test
    void aSilenceThatEndsInAHiccupHasNoMark() {
        begin(3, Seat.VOTER);
        desk.sql("CREATE ALARM quiet ON s RAISE WHEN SILENT FOR 200 MILLISECONDS");
        desk.world.runFor(1_000);
        entry.pause();
        desk.world.runFor(280);
        entry.resume();
        desk.world.runFor(2_000);

        assertThat(windows("quiet", 0)).isNotEmpty().noneMatch(ResultLine.Window::gap);
    }

    /** It ends halfway through a window. */
    private void begin(int nodes, Seat seat) {
        desk = new Desk(Shape.ofNodes(nodes), RULES);
        desk.world.runFor(3_000);
        String leader = desk.status().leader();
        List<String> voters = desk.view(0).voters();
        host = desk.fleet.hosts().stream()
                .filter(each -> seat
                        == (each.address().equals(leader)
                                ? Seat.LEADER
                                : voters.contains(each.address()) ? Seat.VOTER : Seat.NONE))
                .reduce((first, last) -> last)
                .orElseThrow();
        entry = host.machine();
        desk.world.every(10, () -> desk.sendThrough(host));
        desk.world.runFor(2_900 - desk.now() % 1_000);
    }

    private List<ResultLine.Window> windows(String name, long after) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(name, after)));
    }
}
