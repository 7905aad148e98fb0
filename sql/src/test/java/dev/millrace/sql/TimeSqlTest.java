package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.RowScope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TimeSqlTest {
    private static final String STREAMS = "CREATE STREAM s (watermark INT, ts TIMESTAMP, other TIMESTAMP,"
            + " WATERMARK FOR ts AS ts - INTERVAL '2' SECOND) WITH (max_jump = '1 hour'); CREATE STREAM plain (ts TIMESTAMP);";

    private static List<Statement> compile(String more) {
        return SqlCompiler.compile(STREAMS + more, name -> null);
    }

    @Test
    void readsAWatermarkAndItsOptions() {
        Statement.CreateStream stream = (Statement.CreateStream) compile("").get(0);

        assertThat(stream.schema().watermark()).isEqualTo(new Watermark(1, true, 2_000, 60_000, 3_600_000));
    }

    @Test
    void aQueryOnLateRowsIsOnTheStreamItself() {
        Statement.CreateQuery query = (Statement.CreateQuery)
                compile("CREATE QUERY q AS SELECT S_Late.ts FROM S_LATE").get(2);

        assertThat(query.stream().key()).isEqualTo("s");
        assertThat(RowScope.of(query.plan().filter())).isEqualTo(RowScope.LATE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (n INT, WATERMARK FOR n AS n)                                         | TIMESTAMP columns
            (a TIMESTAMP, b TIMESTAMP, WATERMARK FOR a AS b)                      | follows accepted_at for live data
            (a TIMESTAMP, WATERMARK FOR a AS a, WATERMARK FOR a AS a)             | only one WATERMARK
            (a TIMESTAMP, WATERMARK FOR a AS a - INTERVAL '-1 s')                 | cannot be negative
            (a TIMESTAMP, WATERMARK FOR a AS a - INTERVAL '32 d')                 | 31 days
            (a TIMESTAMP) WITH (max_ahead = '1 h')                                | needs a WATERMARK
            (a TIMESTAMP, WATERMARK FOR a AS accepted_at) WITH (max_jump = '1 h') | follows the data
            """)
    void refusesAStream(String definition, String cause) {
        assertThatThrownBy(() -> compile("CREATE STREAM t " + definition)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TUMBLE(s, other, INTERVAL '1 h')                | which has the stream's WATERMARK
            TUMBLE(plain, ts, INTERVAL '1 h')               | has none
            TUMBLE(s_late, ts, INTERVAL '1 h')              | has none
            TUMBLE(plain_late, accepted_at, INTERVAL '1 h') | unknown stream
            TUMBLE(s, ts, INTERVAL '1 h', INTERVAL '1 h')   | an offset must be shorter
            TUMBLE(s, ts, INTERVAL '7 h', 'Europe/Paris')   | whole days
            TUMBLE(s, ts, INTERVAL '1 d', 'Europe/Pariss')  | unknown time zone
            """)
    void refusesAWindow(String window, String cause) {
        assertThatThrownBy(() -> compile("CREATE QUERY q AS SELECT COUNT(*) FROM " + window + " GROUP BY window_end"))
                .hasMessageContaining(cause);
    }
}
