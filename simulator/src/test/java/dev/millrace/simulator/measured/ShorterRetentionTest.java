package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A name's next query may lose its results to their retention while the earlier one's are still kept. */
final class ShorterRetentionTest {
    private static final String URL = "http://127.0.0.1/hook";
    private static final String QUERY =
            " QUERY q WITH (retention = '%s') AS SELECT SUM(kw) AS n FROM TUMBLE(s, %s, INTERVAL '1 s') WHERE kw > %d GROUP BY window_end;";

    private Desk desk;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            accepted_at | DROP QUERY q; CREATE
            accepted_at | CREATE OR REPLACE
            ts          | DROP QUERY q; CREATE
            ts          | CREATE OR REPLACE
            """)
    void theEarlierResultsAreGivenAndThenTheDeletedOnesAreToldOf(String time, String change) {
        desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s') WITH (max_ahead = '1 second');
                CREATE %s CREATE SINK k FROM q WITH (connector = 'http', format = 'json', url = '%s')""".formatted(QUERY.formatted("24 hours", time, 0), URL));
        desk.sql("ALTER SINK k PAUSE");
        desk.world.runFor(3_000);
        List.of(1, 2, 3).forEach(this::send);
        desk.sql(change + QUERY.formatted("2 seconds", time, -1));
        desk.world.runFor(5_000);
        long deletedAt = desk.now();
        send(9);
        desk.world.runFor(60_000);

        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        List<Desk.Seen> windows = Desk.windowsIn(lines);
        assertThat(windows).flatMap(Desk.Seen::values).containsExactly(1L, 2L, 3L);
        assertThat(Desk.only(ResultLine.Failed.class, lines))
                .map(failed -> failed.error().code())
                .containsExactly(ErrorCode.PAST_RETENTION);
        long lastEnd = windows.get(2).end();
        assertThat(Desk.only(ResultLine.Progress.class, lines))
                .allMatch(progress -> progress.time() <= deletedAt)
                .as("a read that ends with the earlier results is shown to be whole")
                .anyMatch(progress -> progress.time() >= lastEnd);
        assertThatThrownBy(() -> desk.follow(new Cursor("q", lastEnd))).hasMessageContaining("were deleted");

        desk.sql("ALTER SINK k RESUME");
        desk.world.runFor(5_000);
        send(4);
        List<Map<String, Object>> posted = desk.fleet.webhooks().postsTo(URL).stream()
                .flatMap(post -> post.elements().stream())
                .map(Map::<String, Object>copyOf)
                .toList();
        assertThat(posted.stream()
                        .filter(line -> line.containsKey("rows"))
                        .map(line -> String.valueOf(line.get("rows"))))
                .containsExactly("[{n=1}]", "[{n=2}]", "[{n=3}]", "[{n=4}]");
        assertThat(posted.stream().anyMatch(line -> line.containsKey("ends_at")))
                .isEqualTo(change.startsWith("DROP"));
        assertThat(posted)
                .anyMatch(line -> line.get("short") instanceof Map<?, ?> notice
                        && notice.get("from") instanceof Long from
                        && notice.get("to") instanceof Long to
                        && lastEnd <= from
                        && from <= deletedAt
                        && deletedAt < to);
    }

    private void send(int kw) {
        desk.send(null, "{\"ts\":%d,\"kw\":%d}".formatted(desk.now(), kw));
        desk.world.runFor(3_000);
    }
}
