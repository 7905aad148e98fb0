package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Notice;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the tick of a handover, the watermark may already have passed a window that only one of the two definitions has. */
final class HandoverTickTest {
    private static final String STREAM =
            "CREATE STREAM s (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s') WITH (max_ahead = '1 s');";

    private static final String COUNT =
            "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '%d ms') GROUP BY window_end";

    @ParameterizedTest
    @CsvSource({"1000, 20", "20, 1000"})
    void eachOfItsRowsIsEitherCountedOrTold(int oldMs, int newMs) {
        Desk desk = new Desk(STREAM + COUNT.formatted(oldMs));
        desk.world.runFor(3_000);
        desk.sql(COUNT.formatted(newMs));

        AtomicLong accepted = new AtomicLong();
        for (int request = 0; request < 1_000; request++) {
            long nearestEnd = (desk.now() - 500) / 1_000 * 1_000;
            Bytes row = Bytes.of(("{\"ts\":" + nearestEnd + "}").getBytes(StandardCharsets.UTF_8));
            desk.fleet.call(
                    "ingest",
                    desk.fleet.anyHost(),
                    node -> node.ingest("s", RecordFormat.NDJSON, row, null),
                    ack -> accepted.incrementAndGet(),
                    error -> {});
            desk.world.runFor(5);
            if (desk.now() % 1_000 >= 993) {
                delayTheNextTick(desk);
            }
        }
        desk.world.runFor(4_000);

        List<Desk.Seen> windows = desk.windows("q");
        List<Notice> notices = desk.notices("q");
        long counted =
                windows.stream().mapToLong(window -> window.values().get(0)).sum();
        long told = notices.stream().mapToLong(Notice::count).sum();
        assertThat(counted + told).as("the rows that were counted or told").isEqualTo(accepted.get());

        desk.restartFromCheckpoints();
        assertThat(desk.windows("q")).isEqualTo(windows);
        assertThat(desk.notices("q")).isEqualTo(notices);
    }

    private static void delayTheNextTick(Desk desk) {
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(50);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
    }
}
