package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BackdatedAlarmTest {
    private static final String ALARM = "CREATE OR REPLACE ALARM overload WITH (backfill = '1 hour')"
            + " ON s JOIN limits USING (feeder) PER m RAISE WHEN v > hi FOR %d SECONDS";

    @Test
    void oneWhoseBackfillBeginsBeforeTheClusterIsEditedLikeAnyOther() {
        Desk desk = new Desk("CREATE STREAM s (m INT, feeder INT, v INT);"
                + "CREATE TABLE limits (feeder INT PRIMARY KEY, hi INT); INSERT INTO limits VALUES (1, 5)");
        desk.sql(ALARM.formatted(1));
        desk.send(null, "{\"m\":7,\"feeder\":1,\"v\":9}");
        desk.world.runFor(10_000);
        desk.restartFromCheckpoints();

        desk.sql(ALARM.formatted(2));

        desk.world.runFor(10_000);
        assertThat(desk.raised("overload").get(0).keys().rowCount()).isEqualTo(1);
        assertThat(desk.status().problems()).noneMatch(problem -> problem.contains("outdated"));
    }
}
