package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink that is given another alarm, pattern or format loses nothing of the alarms that it still follows. */
class ReplacedSinksTest extends ManyAlarmsDesk {
    @ParameterizedTest
    @CsvSource({
        "over_%, o%",
        "o%, over_1",
        "over_%, =over_1",
        "=over_1, over_%",
        "=over_1, %>=over_1>o%>%_1",
        "over_%, %1>over_%"
    })
    void aReplacementSendsWhatWaitedOfTheAlarmsThatItStillFollows(String first, String later) {
        desk.sql(each(IntStream.range(0, 3), ManyAlarmsDesk::alarm) + from(first, HOOK));
        blink(1);
        run(15_000);
        desk.sql("ALTER SINK page PAUSE");
        blink(1);
        desk.sql(Stream.of(later.split(">")).map(next -> from(next, HOOK)).collect(Collectors.joining()));
        blink(1);
        desk.restartFromCheckpoints();
        desk.sql("ALTER SINK page RESUME");
        run(15_000);

        assertThat(changesOf("over_1")).containsExactly("raised", "cleared", "raised", "cleared", "raised", "cleared");
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "over_%, json, o%, alerts",
        "over_%, alerts, o%, alerts",
        "over_%, alerts, over_%, json",
        "=over_1, json, =over_1, alerts",
        "=over_1, alerts, =over_1, json",
        "=over_1, alerts, over_%, alerts",
        "over_%, alerts, =over_1, alerts"
    })
    void aRaiseThatWasRefusedReachesTheReceiverOfAReplacement(String first, String format, String next, String then) {
        desk.sql(alarm(1) + from(first, format.equals("json") ? HOOK : PAGE));
        run(15_000);
        desk.fleet.webhooks().refuseWhen(post -> true);
        blink(1);
        run(8000);
        desk.sql(from(next, then.equals("json") ? HOOK : PAGE));
        run(1000);
        desk.fleet.webhooks().refuseWhen(post -> false);
        run(20_000);

        assertThat(raisesHeard()).contains("over_1");
        assertThat(alerts()).allMatch(each -> each.containsKey("labels") != then.equals("json"));
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"%1", "=over_1"})
    void anAlarmThatAReplacementAddsIsTakenFromThenOn(String first) {
        desk.sql(each(IntStream.range(1, 4), ManyAlarmsDesk::alarm) + from(first, HOOK) + "ALTER SINK page PAUSE");
        IntStream.range(1, 4).forEach(this::blink);
        desk.sql("DROP ALARM over_1; DROP ALARM over_3");
        desk.sql(HOOK);
        send(IntStream.of(2), 0);
        desk.sql("ALTER SINK page RESUME");
        run(15_000);

        assertThat(changesOf("over_1")).containsExactly("raised", "cleared");
        assertThat(changesOf("over_2")).containsExactly("raised");
        assertThat(alerts()).noneMatch(line -> "over_3".equals(line.get("query")));
    }

    @Test
    void aReplacementNamesTheAlarmsThatItLeavesAndNoneIsSentForTheTimeThatItWasLeft() {
        desk.sql(alarm(1) + alarm(2) + HOOK);
        blink(2);
        run(2000);
        assertThat(desk.sql(from("%1", HOOK)).toString()).contains("no longer follows over_2,");
        blink(2);
        assertThat(desk.sql(HOOK).toString()).doesNotContain("no longer");
        send(IntStream.of(2), 0);
        for (int round = 0; round < 40; round++) {
            desk.sql(from("%".repeat(round + 1), HOOK));
            blink(1);
            run(3000);
        }

        assertThat(changesOf("over_2")).containsExactly("raised", "cleared", "raised");
        assertThat(changesOf("over_1")).hasSize(80);
        assertThat(branches().watch().formers()).hasSizeLessThan(20);
    }

    /** The sink, following this pattern, or the one alarm after an equals sign. */
    private static String from(String followed, String sink) {
        return sink.replace(
                "ALARMS LIKE 'over_%'",
                followed.startsWith("=") ? followed.substring(1) : "ALARMS LIKE '" + followed + "'");
    }

    private void blink(int meter) {
        send(IntStream.of(meter), 0);
        send(IntStream.of(meter), 1);
        run(100);
    }
}
