package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.StoredPlan;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New readers of a query that an earlier release stored as a bare plan. */
final class UnstoredFlavoursTest {
    private static final String HOURS = " FROM TUMBLE(s, accepted_at, INTERVAL '1' HOUR) GROUP BY window_end";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "QUERY old AS SELECT ts::date AS t FROM s",
                "QUERY old AS SELECT DATE_TRUNC('hour', ts AT TIME ZONE 'Europe/Paris') AS t FROM s",
                "QUERY old AS SELECT MAX(ts::date) AS t" + HOURS,
                "QUERY old AS SELECT ts::date AS t" + HOURS + ", t",
                "QUERY old AS SELECT t FROM (SELECT ts::date AS t FROM s)",
                "ALARM old ON s PER ts::date AS t RAISE WHEN k > 0",
                "ALARM old ON s PER k RAISE WHEN k > 0 REPORT ts::date AS t"
            })
    void aTimeThatMayHaveNoZoneMustBeCast(String old) {
        for (String use : List.of("t - 7", "t - t", "t AT TIME ZONE 'Europe/Paris'", "t || ''", "COALESCE(t, t) + 1")) {
            assertThatThrownBy(() -> read(old, use)).as(use).hasMessageContaining("cast it to DATE");
        }
        assertThat(read(old, "t, t::date - 7, t - INTERVAL '1' HOUR, t::timestamptz - 7, EXTRACT(DAY FROM t)"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "QUERY old AS SELECT ts AS t FROM s",
                "QUERY old AS SELECT MAX(ts) + 500 AS t" + HOURS,
                "QUERY old AS SELECT window_start AS t" + HOURS,
                "ALARM old ON s PER k RAISE WHEN k > 0 REPORT ts AS t"
            })
    void anInstantIsOneAsBefore(String old) {
        assertThat(read(old, "t - 7, t AT TIME ZONE 'Europe/Paris'")).hasSize(1);
    }

    private static List<Statement> read(String old, String outputs) {
        Statement.CreateQuery query = (Statement.CreateQuery)
                SqlCompiler.compile("CREATE STREAM s (ts TIMESTAMP, k INT); CREATE " + old, name -> null)
                        .get(1);
        byte[] bare = Codec.of(QueryPlan.class).encode(query.plan()).toArray();
        ResultSchema results = ResultSchema.of(StoredPlan.decode(bare), query.columnNames());
        return SqlCompiler.compile(
                "CREATE QUERY q AS SELECT " + outputs + " FROM old",
                name -> null,
                name -> name.key().equals("old") ? results : null);
    }
}
