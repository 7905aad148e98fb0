package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PatternSqlTest {
    private static final String USUAL =
            "SELECT * FROM readings MATCH_RECOGNIZE (PARTITION BY meter ORDER BY accepted_at MEASURES A.kw AS m PATTERN (A B) DEFINE A AS kw > 1)";

    @ParameterizedTest(name = "{index}: {2}")
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            ORDER BY accepted_at @ ``                                   @ needs ORDER BY one time column
            accepted_at @ accepted_at DESC                              @ in rising order
            accepted_at @ accepted_at, kw                               @ rows with equal times go by arrival
            accepted_at @ accepted_at + 1                               @ needs ORDER BY one time column
            accepted_at @ feeder                                        @ must be accepted_at, or have a WATERMARK
            accepted_at @ nothing                                       @ unknown column 'nothing'
            BY meter    @ BY COUNT(*)                                   @ COUNT cannot be used in PARTITION BY
            AS m        @ AS meter                                      @ meter
            AS m        @ AS m ALL ROWS PER MATCH                       @ only ONE ROW PER MATCH
            AS m        @ AS m ALL ROWS PER MATCH WITH UNMATCHED ROWS   @ only ONE ROW PER MATCH
            AS m        @ AS m AFTER MATCH SKIP PAST FIRST ROW          @ write AFTER MATCH SKIP and then
            AS m        @ AS m AFTER MATCH SKIP TO LAST C               @ 'C' is not a variable
            (A B)       @ (A* B?)                                       @ can match no rows at all
            (A B)       @ ((A?)+ B)                                     @ cannot be repeated without a bound
            (A B)       @ (A{3,2} B)                                    @ at least its lower bound
            (A B)       @ (A{0} B)                                      @ at least 1
            (A B)       @ (^A B)                                        @ anchors
            (A B)       @ (A B$)                                        @ anchors
            (A B)       @ (A {- B -})                                   @ parentheses do the same
            (A B)       @ (PERMUTE(A, B))                               @ write the orders out
            (A B)       @ ()                                            @ unexpected ')'
            (A B)       @ (A B) WITHIN INTERVAL '0' SECOND              @ above zero
            (A B)       @ (A B) WITHIN INTERVAL '32' DAY                @ 31 days
            (A B)       @ (A B) SUBSET A = (B)                          @ already a pattern variable
            (A B)       @ (A B) SUBSET U = (C)                          @ 'C' is not a variable
            (A B)       @ (A{99999999999999999999} B)                   @ 10000 rows in a pattern
            (A B)       @ (((A{9999}){9999}){9999} B)                   @ 10000 rows in a pattern
            kw > 1      @ kw                                            @ DEFINE
            kw > 1      @ kw > 1, A AS ok                               @ defined twice
            kw > 1      @ kw > 1, C AS ok                               @ 'C' is not a variable
            kw > 1      @ kw > NEXT(kw)                                 @ NEXT is not supported
            kw > 1      @ kw > LAG(kw) OVER (ORDER BY accepted_at)      @ use PREV
            A.kw        @ readings.kw                                   @ 'readings' is not a variable
            A.kw        @ A.volts                                       @ unknown column 'volts'
            A.kw        @ window_end                                    @ unknown column 'window_end'
            A.kw        @ MATCH_NUMBER()                                @ MATCH_NUMBER is not supported
            A.kw        @ MEDIAN(kw)                                    @ MEDIAN is not supported
            A.kw        @ INCREASE(kw)                                  @ INCREASE is not supported
            A.kw        @ COUNT(DISTINCT kw)                            @ DISTINCT is not supported
            A.kw        @ SUM(A.*)                                      @ only COUNT takes *
            A.kw        @ SUM(A.kw + B.kw)                              @ the same pattern variable
            A.kw        @ SUM(A.kw + kw)                                @ the same pattern variable
            A.kw        @ SUM(MAX(kw))                                  @ MAX cannot be used inside SUM
            A.kw        @ FIRST(LAST(kw))                               @ LAST cannot be used inside FIRST
            A.kw        @ FIRST(kw ORDER BY feeder)                     @ write FIRST(value)
            A.kw        @ LAST()                                        @ write LAST(value)
            A.kw        @ LAST(kw, -1)                                  @ whole number from 0
            A.kw        @ PREV(kw, feeder)                              @ whole number from 0
            A.kw        @ PREV(CLASSIFIER())                            @ LAST(CLASSIFIER(), 1)
            A.kw        @ CLASSIFIER(A)                                 @ write CLASSIFIER()
            SELECT *    @ SELECT kw                                     @ only the columns of PARTITION BY and MEASURES
            SELECT *    @ SELECT COUNT(*)                               @ COUNT cannot be used in a query with no GROUP BY
            SELECT *    @ SELECT PREV(m)                                @ PREV
            readings    @ nowhere                                       @ unknown stream
            """)
    void mistakesAreNamed(String usual, String written, String message) {
        assertThatThrownBy(() -> Requests.plan(USUAL.replace(usual, written)))
                .isInstanceOf(MillraceException.class)
                .hasMessageContainingAll("line 1, column", message);
    }

    @Test
    void eachLimitCanBeReachedAndNotPassed() {
        checkLimit(Limits.PATTERN_SIZE, size -> USUAL.replace("(A B)", "(A{" + size + "})"));
        checkLimit(Limits.PATTERN_OFFSET, rows -> USUAL.replace("A.kw", "PREV(kw, " + rows + ")"));
        checkLimit(
                Limits.PATTERN_DEPTH,
                depth -> USUAL.replace("A B", "(A | A ".repeat(depth) + "B" + ")+".repeat(depth)));
        checkLimit(
                Limits.PATTERN_VARIABLES, count -> USUAL.replace("A B", "A " + joined(count - 1, " ", at -> "V" + at)));
        checkLimit(
                Limits.PATTERN_VALUES,
                count -> USUAL.replace(
                        "A.kw", "COALESCE(" + joined(count - 1, ", ", at -> "SUM(kw + " + at + ")") + ")"));
    }

    @Test
    void patternsThatReadTheSameColumnsHaveOneSource() {
        assertThat(Requests.plan(USUAL.replace("kw > 1", "ok AND feeder = 3")).source())
                .isEqualTo(Requests.plan(USUAL.replace("A.kw", "MAX(feeder) FILTER (WHERE ok)"))
                        .source());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"kw > 1 AND meter = 7)", "kw > 1) WHERE m > 2 AND meter = 7", "kw > 1) AS r WHERE r.meter = 7"})
    void onlyTheRowsOfKeysThatCanMatchAreRead(String end) {
        assertThat(Requests.plan(USUAL.replace("kw > 1)", end)).filter()).isEqualTo(Requests.filter("meter = 7"));
    }

    @Test
    void aSelectThatOnlyFiltersNeedsNoDerivedStream() {
        Statement.CreateQuery query = Requests.query(
                USUAL.replace("*", "m AS day, meter + 1").replace("A.kw", "FINAL LAST(accepted_at::DATE)")
                        + " WHERE meter > 2");
        assertThat(query.derived()).isNull();
        assertThat(query.columnNames()).containsExactly("day", "meter + 1");
        assertThat(query.results().flavours().get(0)).isEqualTo(Flavour.DATE);
        assertThat(Requests.query(USUAL.replace("*", "MAX(m)") + " GROUP BY window_end")
                        .derived())
                .isNotNull();
    }

    @Test
    void itsWordsStillWorkAsNames() {
        assertThat(Requests.compile("""
                CREATE STREAM pattern (after INT, define INT, final INT, match INT, measures INT, running INT, skip INT, subset INT);
                CREATE QUERY match_recognize AS SELECT after final, match FROM pattern match_recognize;
                CREATE QUERY skip AS SELECT * FROM pattern MATCH_RECOGNIZE (PARTITION BY measures ORDER BY accepted_at
                  MEASURES final - running AS pattern, RUNNING SUM(final) AS after AFTER MATCH SKIP TO end PATTERN (pattern end) DEFINE end AS define > 0)
                """)).hasSize(3);
    }

    @Test
    void itsSymbolsMeanNothingElsewhere() {
        assertThatThrownBy(() -> Requests.filter("kw = ?")).hasMessageContaining("unexpected character '?'");
        assertThatThrownBy(() -> Requests.plan("SELECT COUNT(readings.*)" + Requests.TUMBLE + "GROUP BY window_end"))
                .hasMessageContaining("only in MATCH_RECOGNIZE");
    }

    private static void checkLimit(int limit, IntFunction<String> select) {
        QueryPlan plan = Requests.plan(select.apply(limit));
        assertThat(StoredPlan.decode(StoredPlan.bare(plan).encode()).plan()).isEqualTo(plan);
        assertThatThrownBy(() -> Requests.plan(select.apply(limit + 1)))
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    private static String joined(int count, String between, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
    }
}
