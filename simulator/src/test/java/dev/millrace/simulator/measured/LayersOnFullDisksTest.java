package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Disks that take no more records still have room for results. */
final class LayersOnFullDisksTest {
    @Test
    void aReaderGivesTheWindowsOfRecordsThatWereAcknowledged() {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT);
                CREATE QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '20 s') GROUP BY window_end;
                CREATE QUERY r AS SELECT n FROM q""");
        desk.world.runFor(20_100 - desk.now() % 20_000);
        desk.send(desk.now());

        desk.fleet.hosts().stream()
                .map(host -> host.machine().disk())
                .forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + (60 << 20)));
        desk.world.runFor(30_000);

        assertThat(desk.windows("q")).hasSize(1);
        assertThat(desk.windows("r")).as("the reader's windows").hasSize(1);
    }
}
