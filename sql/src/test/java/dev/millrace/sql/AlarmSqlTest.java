package dev.millrace.sql;

import static dev.millrace.sql.Requests.compile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.sql.plan.Notices;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmSqlTest {
    private static final String WINDOWS = "TUMBLE(readings, accepted_at, INTERVAL '1' SECOND)";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            readings PER meter RAISE WHEN SILENT FOR 1.5 MINUTES              => meter alarm at since
            readings PER meter RAISE WHEN kw > 1 AND meter > 0 CLEAR WHEN ok  => meter alarm at since kw ok
            readings PER meter / 10 AS ten, state RAISE WHEN ok REPORT *      => ten state alarm at since meter feeder kw ok
            WINDOWS PER feeder RAISE WHEN ABS(SUM(kw)) > 9 CLEAR WHEN SUM(kw) = 0 => feeder alarm at since SUM(kw)
            WINDOWS RAISE WHEN total > 9 FOR INTERVAL '5 s' REPORT SUM(kw) total  => alarm at since total
            """)
    void namesItsColumns(String definition, String columns) {
        assertThat(alarm(definition).columnNames()).containsExactly(columns.split(" "));
    }

    /** A ^ stands just before the place that the error must name. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            readings RAISE WHEN ^kw                                    => WHEN
            readings RAISE WHEN ^AVG(kw) > 1                           => AVG cannot be used in a query with no window
            readings RAISE WHEN ok ^FOR 32 DAYS                        => days after FOR
            readings RAISE WHEN ok ^FOR INTERVAL '-1 s'                => cannot be negative
            readings RAISE WHEN SILENT ^FOR 0 SECONDS                  => longer than zero
            readings RAISE WHEN SILENT FOR 1 HOUR CLEAR WHEN ^ok       => clears at the key's next record
            readings RAISE WHEN ok REPORT ^kw AS since                 => is a column of every alarm
            readings PER meter, ^meter AS m RAISE WHEN ok              => this key twice
            readings PER ^COUNT(*) RAISE WHEN ok                       => COUNT cannot be used in PER
            ^WINDOWS RAISE WHEN SILENT FOR 1 HOUR                      => an empty window has no rows
            WINDOWS RAISE WHEN ^kw > 1                                 => 'kw' must be in
            """)
    void refuses(String marked, String cause) {
        int column = "CREATE ALARM a ON ".length()
                + marked.replace("WINDOWS", WINDOWS).indexOf('^')
                + 1;
        assertThatThrownBy(() -> alarm(marked.replace("^", "")))
                .hasMessageStartingWith("line 1, column " + column + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void alarmsThatDifferInTheirThresholdsHaveOneSource() {
        assertThat(alarm("readings PER meter RAISE WHEN kw > 1").plan().source())
                .isEqualTo(alarm("readings PER meter RAISE WHEN kw * 2 < 7 FOR 1 HOUR")
                        .plan()
                        .source());
    }

    @Test
    void itsWordsStillWorkAsNames() {
        assertThat(compile("""
                CREATE STREAM alarm (per INT, raise INT, silent BOOLEAN, clear INT, report INT);
                CREATE ALARM alarm ON alarm PER per RAISE WHEN raise > clear AND silent REPORT report;
                DROP ALARM alarm""")).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            COUNT(*) < 10                        => true
            10 >= COUNT(kw) AND feeder = 3       => true
            COUNT(*) = 0 OR AVG(kw) > 5          => true
            NOT COUNT(*) > 2.5                   => true
            COUNT(*) NOT BETWEEN 3 AND 9         => true
            COUNT(*) BETWEEN 3 AND 9             => false
            COUNT(*) > 10                        => false
            SUM(kw) < 10                         => false
            """)
    void aTestForALowCountGetsANotice(String condition, boolean noticed) {
        QueryPlan query =
                Requests.plan("SELECT feeder FROM " + WINDOWS + " GROUP BY window_end, feeder HAVING " + condition);
        QueryPlan alarm = alarm("WINDOWS PER feeder RAISE WHEN " + condition).plan();
        assertThat(List.of(query, alarm))
                .map(plan -> String.valueOf(Notices.about(plan)).contains("RAISE WHEN SILENT"))
                .containsOnly(noticed);
    }

    private static Statement.CreateQuery alarm(String definition) {
        return (Statement.CreateQuery) compile("CREATE ALARM a ON " + definition.replace("WINDOWS", WINDOWS))
                .get(0);
    }
}
