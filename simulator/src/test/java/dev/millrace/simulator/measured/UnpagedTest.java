package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.world.Machine;
import dev.millrace.testkit.KnownBug;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Raises and notices that Alertmanager must get to page for. */
final class UnpagedTest extends ManyAlarmsDesk {
    @BeforeEach
    void define() {
        listAlerts();
        desk.sql(alarm(1) + alarm(2) + PAGE.replace("'0 seconds'", "'1 minute'"));
        run(3000);
    }

    @Test
    @KnownBug(value = "XQ4", shows = "the notices after the restart")
    void aNoticeFiresAgainAfterAlertmanagerRestarts() {
        reportLoss();
        assertThat(firing("cause")).contains("lost");
        restartAlertmanager();
        run(65_000);
        assertThat(firing("cause")).as("the notices after the restart").contains("lost");
    }

    @Test
    @KnownBug(value = "XQ4", shows = "the alerts after the outage")
    void soDoesAShortRaiseAfterALongOutageOfBothSides() {
        send(IntStream.of(1), 0);
        send(IntStream.of(1), 1);
        run(2000);
        assertThat(firing("m")).containsExactly("1");
        desk.world.machines().forEach(Machine::pause);
        run(420_000);
        restartAlertmanager();
        desk.world.machines().forEach(Machine::resume);
        run(50_000);
        assertThat(firing("m")).as("the alerts after the outage").containsExactly("1");
    }

    @Test
    @KnownBug(value = "XQ5", shows = "the teams that are told")
    void aNoticeHasItsAlarmsLabels() {
        reportLoss();
        assertThat(firing("team")).as("the teams that are told").containsExactlyInAnyOrder("t1", "t2");
    }

    @Test
    @KnownBug(value = "XQ6", shows = "the keys that fire")
    void anAlertThatIsAlwaysRefusedHoldsUpNoOtherKey() {
        desk.sql("CREATE ALARM over_all ON s PER m WHERE m > 2 RAISE WHEN v = 0");
        desk.fleet
                .webhooks()
                .refuseWhen(alerts ->
                        alerts.stream().anyMatch(alert -> labelOf(alert, "m").equals("3")));
        send(IntStream.of(3), 0);
        run(3000);
        send(IntStream.of(4), 0);
        run(50_000);
        assertThat(alerts())
                .as("the keys that fire")
                .map(alert -> labelOf(alert, "m"))
                .contains("4");
    }

    @Test
    @KnownBug(value = "XQ7", shows = "the pages when the shelf ends")
    void aShelfsEndPagesThoughTheNodesHaveRestartedMeanwhile() {
        send(IntStream.of(1, 2), 0);
        run(2000);
        passPostsOn();
        assertThat(manager.flush(desk.now())).hasSize(2);
        desk.sql("SHELVE ALARM over_1 FOR 1 MINUTE");
        run(5000);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        run(70_000);
        assertThat(firing("m")).contains("1");
        assertThat(manager.flush(desk.now()))
                .as("the pages when the shelf ends")
                .hasSize(1);
    }

    @Test
    @KnownBug(value = "XQ8", shows = "the alerts after the replacement")
    void aSinkThatIsTurnedToAlertmanagerEndsNoRaiseThatAnotherHasJustSent() {
        desk.sql(HOOK.replace("page", "heir").replace("/api/v2/alerts", "/log"));
        run(70_000);
        send(IntStream.of(1), 0);
        run(2000);
        send(IntStream.of(1), 1);
        run(2000);
        assertThat(firing("m")).containsExactly("1");
        desk.sql("DROP SINK page;" + PAGE.replace("page", "heir").replace("'0 seconds'", "'1 minute'"));
        run(40_000);
        assertThat(firing("m")).as("the alerts after the replacement").containsExactly("1");
    }

    private void reportLoss() {
        desk.reportLoss();
        run(3000);
    }

    private void restartAlertmanager() {
        passPostsOn();
        manager.forget();
        String status = "{\"uptime\":\"" + Instant.ofEpochMilli(desk.now()) + "\"}";
        desk.fleet.webhooks().giveStatusWith(() -> status);
    }
}
