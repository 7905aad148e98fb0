package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Limits;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sink of many alarms must do beyond a sink of each. */
class SinksOfManyTest extends ManyAlarmsDesk {
    @Test
    void exactlyTheRaisedAlarmsFireWithTheirLabelsThoughItsNodeIsKilled() {
        desk.sql(each(IntStream.range(0, 1000), SinksOfManyTest::alarm) + alarm(0).replace("over_", "under_") + PAGE);
        run(2000);
        send(IntStream.range(0, 150), 0);
        Host first = runner();
        first.hold();
        first.machine().kill();
        run(10_000);
        first.release();
        run(10_000);
        send(IntStream.range(150, 300), 0);
        run(1000);

        assertThat(firing("alertname")).isEqualTo(texts("over_", IntStream.range(0, 300)));
        assertThat(firing("team")).isEqualTo(texts("t", IntStream.range(0, 300)));
        assertThat(posts).as("posts, which carry many alarms each").hasSizeLessThan(30);
        assertThat(branches().all())
                .as("the alarms that the log has a cursor for")
                .hasSize(300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alarmsThatAreCreatedLaterAreTakenFromTheirStart(boolean whileItIsPaused) {
        desk.sql(PAGE + (whileItIsPaused ? "ALTER SINK page PAUSE" : ""));
        run(12_000);
        for (int meter = 0; meter < 20; meter++) {
            desk.sql(alarm(meter));
            send(IntStream.of(meter), 0);
            send(IntStream.of(meter), 1);
        }
        desk.sql("ALTER SINK page RESUME");
        run(2000);

        assertThat(alerts().stream().filter(SinksOfManyTest::fires).map(alert -> labelOf(alert, "alertname")))
                .containsAll(texts("over_", IntStream.range(0, 20)));
        assertThat(firing("m")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"at once", "after a change of pattern", "after a pause", "after a restart"})
    void soIsOneWhoseBackfillBeginsBeforeTheSink(String when) {
        desk.sql(when.contains("pattern") ? HOOK.replace("over_", "under_") : "SHOW SINKS");
        send(IntStream.of(1, 2), 0);
        send(IntStream.of(1, 2), 1);
        run(1000);
        desk.sql(alarm(2).replace("labels", "backfill = '1 hour', labels"));
        run(1000);
        desk.sql(HOOK + (when.contains("pause") ? "ALTER SINK page PAUSE" : ""));
        run(1000);
        desk.fleet.webhooks().answerWith((node, url) -> when.contains("restart") ? Answer.REFUSES : Answer.TAKES);
        desk.sql(alarm(1).replace("labels", "backfill = '1 hour', labels"));
        run(30_000);
        if (when.contains("restart")) {
            desk.fleet.hosts().forEach(host -> host.machine().kill());
            run(20_000);
        }
        desk.fleet.webhooks().answerWith((node, url) -> Answer.TAKES);
        desk.sql("ALTER SINK page RESUME");
        run(20_000);

        assertThat(changesOf("over_1")).containsExactly("raised", "cleared");
        assertThat(changesOf("over_2"))
                .as("the alarm that is older than the sink")
                .isEmpty();
    }

    @Test
    void aKeyThatWasRaisedBeforeTheSinkGoesOnFiringAndTheQuietAlarmsCostNoPost() {
        desk.sql(each(IntStream.range(0, 50), SinksOfManyTest::alarm));
        send(IntStream.of(7), 0);
        desk.sql(PAGE);
        run(1000);
        assertThat(firing("m")).containsExactly("7");
        manager.forget();
        run(31_000);
        assertThat(firing("m")).containsExactly("7");
        assertThat(alerts()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "ALARMS LIKE 'o%'"})
    void newLabelsTakeThePlaceOfTheOldWithNoFreshStart(String followed) {
        String alarm = "CREATE OR REPLACE ALARM off WITH (labels = '%s') ON s PER m RAISE WHEN v = 0;";
        desk.sql(alarm.formatted("team=north, severity=page") + PAGE.replace("ALARMS LIKE 'over_%'", followed));
        send(IntStream.of(7), 0);
        run(2000);
        assertThat(firing("severity")).containsExactly("page");

        desk.sql("APPLY;" + alarm.formatted("team=south"));
        run(1000);
        assertThat(firing("team")).containsExactly("south");
        assertThat(firing("severity")).isEmpty();
        assertThat(desk.raised("off").get(0).keys().rowCount()).isOne();

        listAlerts();
        desk.sql("ALTER SINK page PAUSE;" + alarm.formatted(""));
        desk.restartFromCheckpoints();
        desk.sql("ALTER SINK page RESUME");
        run(5000);
        assertThat(firing("m")).containsExactly("7");
        assertThat(firing("team")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {PAGE, "json"})
    void anAlarmThatIsBehindHoldsUpNoOtherAndIsNamed(String sink) {
        desk.sql(each(IntStream.range(0, 40), SinksOfManyTest::alarm) + (sink.equals(PAGE) ? PAGE : HOOK));
        run(2000);
        desk.fork("over_1");
        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(100_000_000));
        send(IntStream.of(1), 0);
        for (int meter = 2; meter < 20; meter++) {
            if (meter == 10) {
                runner().machine().kill();
                run(10_000);
            }
            send(IntStream.of(meter), 0);
            run(300);
            assertThat(raisesHeard()).contains("over_" + meter).doesNotContain("over_1");
            run(4000);
        }
        assertThat(desk.view(0).sinks().problems())
                .singleElement()
                .asString()
                .contains("is behind", "results of over_1 from");

        desk.fleet.hosts().forEach(host -> host.machine().setBackgroundWaitMicros(0));
        run(120_000);
        assertThat(raisesHeard()).contains("over_1");
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @Test
    void oneThatHasStoppedHoldsUpNoOtherAndItsTeamIsTold() {
        desk.sql(each(IntStream.range(0, 10), SinksOfManyTest::alarm) + PAGE);
        send(IntStream.of(1), 0);
        run(1000);
        desk.stop("over_1");
        run(5000);
        passPostsOn();
        manager.forget();
        send(IntStream.of(2), 0);
        run(300);
        assertThat(firing("m")).contains("2");

        run(70_000);
        assertThat(firing("m")).containsOnly("1", "2");
        assertThat(alerts())
                .filteredOn(alert -> "stopped".equals(labelOf(alert, "cause")))
                .isNotEmpty()
                .allMatch(alert -> "over_1".equals(labelOf(alert, "alarm")) && "t1".equals(labelOf(alert, "team")));
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @Test
    void aRaiseThatWaitedIsSentThoughItsAlarmIsDroppedMeanwhile() {
        desk.sql(alarm(1));
        desk.sql(PAGE);
        run(15_000);
        desk.sql("ALTER SINK page PAUSE");
        send(IntStream.of(1), 0);
        desk.sql("DROP ALARM over_1; ALTER SINK page RESUME");
        run(2000);
        assertThat(firing("alertname")).containsExactly("over_1");
    }

    @Test
    void alarmsOnAllClocksShareOneSinkAndNoneIsSentTwice() {
        desk.sql("CREATE STREAM old (ts TIMESTAMP, m INT, v INT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                + "CREATE ALARM over_old ON TUMBLE(old, ts, INTERVAL '1' SECOND) PER m RAISE WHEN MIN(v) = 0;"
                + alarm(1) + "CREATE ALARM over_count ON RAISED(over_1) RAISE WHEN COUNT(*) > 0;" + HOOK);
        long past = Desk.at("2020-01-01T00:00:00Z");
        for (int step = 0; step < 40; step++) {
            desk.send("old", null, "{\"ts\":%d,\"m\":1,\"v\":%d}".formatted(past + 1000L * step, step / 4 % 2));
            if (step % 4 == 0) {
                send(IntStream.of(1), step / 4 % 2);
            }
            if (step % 10 == 9) {
                desk.sql("ALTER SINK page PAUSE");
                run(20_000);
                desk.sql("ALTER SINK page RESUME");
            }
            run(2000);
        }
        run(5000);
        for (String name : List.of("over_old", "over_1", "over_count")) {
            assertThat(changesOf(name))
                    .as(name)
                    .isEqualTo(IntStream.range(0, 10)
                            .mapToObj(n -> n % 2 == 0 ? "raised" : "cleared")
                            .toList());
        }
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @Test
    void lateRowsOfAllItsAlarmsAreOneNotice() {
        desk.sql("CREATE STREAM t (ts TIMESTAMP, v INT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                + each(IntStream.range(0, 100), n -> "CREATE ALARM over_" + n + " ON t RAISE WHEN v > " + n + ";")
                + PAGE);
        run(5000);
        desk.send("t", null, "{\"ts\":" + (desk.now() - 3000) + ",\"v\":1000}");
        run(4000);
        assertThat(firing("alarm")).containsExactly("over_%");
        assertThat(firing("cause")).containsExactly("late");
        assertThat(alerts().toString()).contains("and others may have missed a change");
        assertThat(branches().all()).isEmpty();
    }

    @Test
    void resultsThatExpiredUnsentAreToldOfForTheirAlarmAlone() {
        desk.sql(each(IntStream.range(0, 30), n -> alarm(n).replace("labels", "retention = '5 seconds', labels")) + HOOK
                + "ALTER SINK page PAUSE");
        run(2000);
        send(IntStream.of(3), 0);
        run(90_000);
        desk.sql("ALTER SINK page RESUME");
        run(3000);
        send(IntStream.of(4), 0);
        run(15_000);

        assertThat(alerts())
                .filteredOn(line -> line.containsKey("short"))
                .map(line -> String.valueOf(line.get("query")))
                .containsExactly("over_3");
        assertThat(raisesHeard()).containsExactly("over_4");
        assertThat(desk.view(0).sinks().problems()).isEmpty();
    }

    @Test
    void resultsThatArePurgedOrExpiredStopNoAlarmsPages() {
        desk.sql(each(IntStream.range(0, 6), SinksOfManyTest::alarm)
                + alarm(6).replace("labels", "retention = '2 seconds', labels")
                + PAGE);
        for (int round = 0; round < 4; round++) {
            run(3000);
            desk.sql("ALTER SINK page PAUSE");
            send(IntStream.range(0, 7), 0);
            send(IntStream.range(0, 7), 1);
            desk.sql("PURGE ALARM over_1");
            run(40_000 + 7 * round);
            desk.sql("ALTER SINK page RESUME");
            send(IntStream.range(0, 7), 0);
            run(5000);
            assertThat(firing("alertname")).containsAll(texts("over_", IntStream.range(0, 7)));
            send(IntStream.range(0, 7), 1);
        }
    }

    @Test
    void aPostThatAWebhookAlwaysRefusesHoldsUpOnlyItsAlarm() {
        desk.sql(each(IntStream.range(0, 10), SinksOfManyTest::alarm) + HOOK);
        desk.fleet.webhooks().refuseWhen(post -> post.toString().contains("over_1"));
        send(IntStream.of(1), 0);
        run(15_000);
        assertThat(desk.view(0).sinks().problems()).singleElement().asString().contains("is failing");
        for (int meter = 2; meter < 6; meter++) {
            send(IntStream.of(meter), 0);
            run(6000);
            assertThat(raisesHeard()).contains("over_" + meter);
        }
        desk.fleet.webhooks().refuseWhen(post -> false);
        run(12_000);
        assertThat(changesOf("over_1")).containsExactly("raised");
    }

    @Test
    void namesThatDifferOnlyInCaseAreKeptApartAndAQueryIsNotTaken() {
        desk.sql(alarm(1) + alarm(2).replace("over_2", "\"OVER_1\"") + "CREATE QUERY over_all AS SELECT m FROM s;"
                + HOOK);
        send(IntStream.of(1, 2), 0);
        run(1000);
        assertThat(alerts())
                .map(line -> String.valueOf(line.get("query")))
                .containsExactlyInAnyOrder("over_1", "OVER_1");

        desk.sql("DROP ALARM over_1");
        desk.sql("CREATE QUERY over_1 AS SELECT m FROM s");
        send(IntStream.of(1), 0);
        run(12_000);
        assertThat(alerts()).hasSize(3).last().matches(line -> line.containsKey("ends_at"));
    }

    @Test
    void anExportReplaysAndTheSinkOutlastsItsAlarms() {
        desk.sql("APPLY;" + PAGE + alarm(1));
        String exported = desk.rows("SHOW CREATE ALL").stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining());
        assertThat(exported).contains("labels = 'team=t1'", "FROM ALARMS LIKE 'over_%' WITH");
        long createdAt = sink().createdAt();
        desk.sql("APPLY PRUNE;" + exported);
        desk.sql("APPLY PRUNE;" + PAGE);
        assertThat(sink().createdAt()).isEqualTo(createdAt);
        assertThat(desk.rows("SHOW SINKS").get(0)).contains("ALARMS LIKE 'over_%'", "running");

        assertThatThrownBy(() -> desk.sql(
                        each(IntStream.range(0, Limits.SINKS_OF_MANY_ALARMS), n -> PAGE.replace("page", "p" + n))))
                .hasMessageContaining("past the limit of 32 sinks of many alarms");
    }
}
