package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.TableLookup;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableSqlTest {
    private static final String TABLES = """
            CREATE TABLE meters (meter BIGINT PRIMARY KEY, feeder INT, site VARCHAR, since TIMESTAMP); \
            CREATE TABLE pairs (a INT, b VARCHAR, v DOUBLE, PRIMARY KEY (a, b));
            """;

    /** A ^ stands just before the place that the error must name. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ^CREATE TABLE t (a INT) => needs one PRIMARY KEY
            ^CREATE TABLE t (a INT PRIMARY KEY, b INT PRIMARY KEY) => needs one PRIMARY KEY
            CREATE TABLE t (^a DOUBLE PRIMARY KEY) => a DOUBLE cannot be part of a key
            CREATE TABLE t (a INT, PRIMARY KEY (^b)) => unknown column 'b'
            ^CREATE TABLE t (a INT PRIMARY KEY, _deleted INT) => _deleted is built in
            CREATE STREAM t (a INT) WITH (^priority = 'urgent') => 'low', 'normal' or 'high'
            INSERT INTO ^readings VALUES (1) => is a stream
            INSERT INTO ^nowhere VALUES (1) => unknown table
            INSERT INTO meters VALUES ^(1, 2) => expected 4 values, and found 2
            INSERT INTO meters (feeder) VALUES ^(1) => the key column meter needs a value
            INSERT INTO meters (meter, feeder) VALUES (1, ^3000000000) => is not a value that INT can hold
            INSERT INTO meters (meter, feeder) VALUES (1, ^2.5) => feeder needs a INT
            INSERT INTO meters (meter, feeder) VALUES (1, ^meter) => must be a constant
            UPDATE meters SET ^meter = 2 WHERE meter = 1 => a key cannot be set
            UPDATE meters SET feeder = 2 WHERE ^feeder = 1 => WHERE meter = ...
            ^DELETE FROM meters => changed by key
            DELETE FROM pairs WHERE ^a = 1 => WHERE a = ... AND b = ...
            DELETE FROM meters WHERE ^meter = 1 AND meter = 2 => changed by key
            ALTER STREAM ^meters ADD x INT => is a table
            ALTER TABLE ^readings ADD x INT => is a stream
            ALTER TABLE meters ADD ^_deleted BOOLEAN => _deleted is built in
            ^ALTER TABLE meters BEGIN REPLACE => cannot share a request
            CREATE QUERY q AS SELECT site FROM ^meters => is a table
            CREATE QUERY q AS SELECT kw FROM readings r JOIN ^readings USING (meter) => only a table can be joined
            CREATE QUERY q AS SELECT kw FROM readings ^RIGHT JOIN meters USING (meter) => RIGHT JOIN is not supported
            CREATE QUERY q AS SELECT kw FROM readings ^FULL OUTER JOIN meters USING (meter) => FULL JOIN is not supported
            CREATE QUERY q AS SELECT kw FROM readings ^JOIN meters USING (feeder) => add AND meters.meter = ...
            CREATE QUERY q AS SELECT kw FROM readings ^JOIN pairs p ON a = feeder => add AND p.b = ...
            CREATE QUERY q AS SELECT kw FROM readings ^JOIN meters m ON m.meter = kw => cannot be joined on a DOUBLE
            CREATE QUERY q AS SELECT ^feeder FROM readings JOIN meters USING (meter) => as in meters.feeder
            CREATE QUERY q AS SELECT kw FROM readings m JOIN ^meters m USING (meter) => two sources are named
            CREATE QUERY q AS SELECT ^site FROM TUMBLE(readings, accepted_at, INTERVAL '1' SECOND) JOIN meters USING (meter) GROUP BY window_end, meter => 'meters.site' must be in GROUP BY
            """)
    void aMistakeIsNamedAtItsPlace(String marked, String cause) {
        assertThat(catchThrowableOfType(MillraceException.class, () -> last(marked.replace("^", ""))))
                .hasMessageStartingWith("line 2, column " + (marked.indexOf('^') + 1) + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void everySpellingOfAJoinGivesOnePlan() {
        assertThat(filter("readings r INNER JOIN meters AS m ON m.meter = r.meter WHERE m.feeder = 17"))
                .isEqualTo(filter("readings JOIN meters ON readings.meter = meters.meter AND meters.feeder = 17"))
                .isEqualTo(filter("readings LEFT OUTER JOIN meters USING (meter) WHERE meters.feeder = 17"));
    }

    @Test
    void aFilterOnAJoinedColumnNeedsNoOtherTest() {
        Expr joined =
                new TableLookup("meters", List.of(new Expr.Input(0, ColumnType.BIGINT)), 1, ColumnType.INT).toExpr();
        assertThat(((Expr.Call) filter("readings JOIN meters m USING (meter) WHERE m.feeder = 17")).operands())
                .containsExactly(joined, new Expr.LongLiteral(17, ColumnType.BIGINT));
    }

    @Test
    void leftIsNotTakenForAnAliasButStillWorksAsAName() {
        assertThat(filter("readings LEFT JOIN meters USING (meter)")).isEqualTo(Literals.TRUE);
        assertThat(filter("readings JOIN meters USING (meter)")).isNotEqualTo(Literals.TRUE);
        assertThat(last("CREATE STREAM join (left INT, on BOOLEAN, key INT, values INT, set INT)"))
                .isInstanceOf(Statement.CreateStream.class);
    }

    @Test
    void aStarLeavesOutTheKeyThatItJoinedOn() {
        Statement query = last("""
                CREATE STREAM s (meter BIGINT, kw DOUBLE); CREATE QUERY q AS SELECT * FROM s JOIN meters USING (meter)""");
        assertThat(((Statement.CreateQuery) query).columnNames())
                .containsExactly("meter", "kw", "feeder", "site", "since");
    }

    @Test
    void aRequestWritesOnlySoManyRows() {
        String keys = IntStream.range(0, 101).mapToObj(String::valueOf).collect(Collectors.joining(","));
        String delete = "DELETE FROM meters WHERE meter IN (" + keys + ");";
        assertThat(last(delete.repeat(99))).isInstanceOf(Statement.WriteRows.class);
        assertThat(catchThrowableOfType(MillraceException.class, () -> last(delete.repeat(100)))
                        .code())
                .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    private static Expr filter(String from) {
        return ((Statement.CreateQuery) last("CREATE QUERY q AS SELECT kw FROM " + from))
                .plan()
                .filter();
    }

    private static Statement last(String request) {
        List<Statement> statements = Requests.compile(TABLES + request);
        return statements.get(statements.size() - 1);
    }
}
