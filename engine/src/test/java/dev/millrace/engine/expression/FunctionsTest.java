package dev.millrace.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the functions with DuckDB's on seeded rows. With {@code -Doracle=jdbc:postgresql://...} it asks a PostgreSQL instead,
 * which also judges the edges, and the expressions that DuckDB reads in its own way. Where the oracle fails, ours must be NULL.
 */
class FunctionsTest {
    private static final String ORACLE = System.getProperty("oracle", "jdbc:duckdb:");
    private static final boolean ASKS_POSTGRES = ORACLE.startsWith("jdbc:postgresql:");
    private static final int ROWS = ASKS_POSTGRES ? 2000 : 60;
    private static final String STREAM = "CREATE STREAM r (s TEXT, t VARCHAR(9), n INT4, m INT8, x DOUBLE PRECISION,"
            + " y FLOAT8, ts TIMESTAMP(3) WITH TIME ZONE);";

    private static final String IN_BOTH = """
            length(s); octet_length(s); ascii(s); strpos(s, t); position(t IN s); starts_with(s, t)
            left(s, n); right(s, n); substring(s FROM abs(n)::int + 1); substr(s, abs(n)::int + 1, 2); substring(s FOR 3)
            trim(s); ltrim(s, t); rtrim(s, t); trim(BOTH t FROM s); trim(LEADING FROM s); trim(TRAILING 'a' FROM s)
            lpad(s, n, 'é-'); rpad(s, n, ' '); replace(s, t, '<>'); translate(s, 'a😀b', 'Xé'); repeat(t, n); reverse(s)
            split_part(COALESCE(s, ''), '/', abs(n % 3)::int + 1) || n; concat(s, n, t); concat_ws(t, s, n, s)
            chr(n + 200); lower(to_hex(abs(m)));  s ILIKE '%A_B%'; s NOT ILIKE t || '%'
            greatest(n, m); least(x, y, n); greatest(s, t); least(ts, TIMESTAMPTZ '2027-01-01 00:00:00+00')
            n IS DISTINCT FROM m; n IS NOT DISTINCT FROM 2; s IS DISTINCT FROM NULL; (x > 0) IS TRUE; (x > y) IS NOT FALSE
            (x > 0) IS UNKNOWN; mod(m, n); m & n; m | 5; ~m; m >> 2; m & 4 = 4; x ^ 2; -n::float8; n::text || '!'
            ln(x); log(x); exp(y); cbrt(x); sign(x); trunc(x); sin(x); cos(x); tan(x); cot(y); asin(y); acos(y); atan(x)
            atan2(x, y); sinh(y); cosh(y); tanh(x); degrees(x); radians(x); pi() * x
            regexp_replace(s, '[ab]+', '-'); regexp_replace(s, '(a)(.)', '\\2\\1', 'g'); regexp_replace(s, 'B', '', 'gi')
            extract(year FROM ts); extract(quarter FROM ts); extract(month FROM ts); extract(week FROM ts)
            extract(day FROM ts); extract(dow FROM ts); extract(isodow FROM ts); extract(doy FROM ts)
            extract(isoyear FROM ts); extract(hour FROM ts); extract(minute FROM ts); extract(milliseconds FROM ts)
            extract(epoch FROM ts); date_part('decade', ts); date_part('century', ts)
            date_trunc('second', ts); date_trunc('hour', ts); date_trunc('day', ts); date_trunc('week', ts)
            date_trunc('month', ts); date_trunc('quarter', ts); date_trunc('year', ts); date_trunc('decade', ts)
            ts + INTERVAL '1' MONTH; ts - INTERVAL '1 year 2 months 3 days 04:05:06.5'; ts + '0 days 1.500000 seconds'::interval
            to_timestamp(m * 1000); ts AT TIME ZONE 'Europe/Paris'; extract(hour FROM ts AT TIME ZONE 'America/St_Johns')
            date_trunc('day', ts AT TIME ZONE 'Australia/Lord_Howe') AT TIME ZONE 'Australia/Lord_Howe'
            """;

    private static final String IN_POSTGRES = """
            substr(s, n, m::int); substring(s FROM n); lpad(s, n, t); rpad(s, n); split_part(s, t, n)
            translate(s, t, s); s::varchar(3); m # n; m << abs(n)::int; ts::date; to_timestamp(round(x * 8) / 8)
            s ~ '^a.*b$'; s !~ 'a|/{2}'; s ~* '[A-C]É'; s !~* '(?i)[^a]B'; regexp_like(s, '[]/-]\\s?[[:upper:]]', 'c')
            regexp_count(s, 'a*'); regexp_count(s, '.b?', n); regexp_substr(s, '(a|ab)(/?)', 1, 2); substring(s FROM 'a(.*?)b')
            regexp_substr(s, '(a+)|(b+)', n, 1, 'i', m::int); substring(s FROM '/[^/]*'); regexp_replace(s, 'x*', '\\&-', 'g')
            regexp_replace(s, '^.|b\\Z', t, 'g'); extract(second FROM ts); extract(microseconds FROM ts); date_trunc('century', ts)
            extract(epoch FROM ts - date_trunc('day', ts)); date_bin('15 minutes', ts, TIMESTAMPTZ '1970-01-01 00:05:00+00')
            date_trunc('day', ts, 'America/Sao_Paulo'); date_trunc('hour', ts, 'asia/kolkata'); timezone('Europe/London', ts)
            (ts AT TIME ZONE 'UTC') AT TIME ZONE 'America/New_York'; to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS.MS US FF2')
            to_char(ts, 'Day DAY dy FMMonth MON mon FMDD HH12 am PM Q IW IYYY WW W DDD D ID YY SSSS FMHH24 yyyy/mm')
            """;

    private final Evaluator evaluator = new Evaluator(new Effort());

    @Test
    void seededRowsGiveWhatTheOracleGives() throws SQLException {
        ColumnBatch batch = randomRows(new SplittableRandom(Long.getLong("seed", 1)));
        List<String> differences = new ArrayList<>();
        try (Connection oracle = connect()) {
            load(batch, oracle);
            for (String expression : (IN_BOTH + (ASKS_POSTGRES ? IN_POSTGRES : "")).split("; |\n", 0)) {
                Expr expr = compile(expression);
                // DuckDB's LENGTH of bytes is for blobs.
                String theirs = ASKS_POSTGRES ? expression : expression.replace("octet_length", "strlen");
                List<@Nullable Object> expected = ask(oracle, theirs, expr.type());
                ColumnVector ours =
                        evaluator.evaluate(expr, batch, IntStream.range(0, ROWS).toArray(), ROWS);
                IntStream.range(0, ROWS)
                        .filter(row -> !agree(valueAt(ours, row), expected.get(row)))
                        .limit(1)
                        .forEach(row -> differences.add(expression + " of " + rowAt(batch, row) + " is "
                                + valueAt(ours, row) + ", not " + expected.get(row)));
                evaluator.release();
            }
        }
        assertThat(differences).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            substr('a😀cd', -1, 4)                                       => a😀
            split_part('a/b/c', '/', -1) || split_part('a', '/', 2)      => c
            'feeder'::varchar(4) || lpad('7', 3, '0') || rpad('ab', 1)   => feed007a
            (5 # 3) << 2                                                 => 24
            TIMESTAMPTZ '2007-01-01 00:00Z' >= to_timestamp(1167609600.0004) => false
            TIMESTAMPTZ '2007-01-01 00:00:00.001Z' > to_timestamp(abs(1167609600.0006)) => true
            TIMESTAMPTZ '2007-01-01 00:00:00.123Z' = to_timestamp(abs(1167609600.123)) => true
            TIMESTAMPTZ '2007-01-01 00:00Z' IN (to_timestamp(1167609600.0004), to_timestamp(0)) => false
            TIMESTAMPTZ '1969-12-31 23:59:59Z' BETWEEN to_timestamp(-1.0004) AND to_timestamp(-1.0001) => false
            to_timestamp(1167609600.0001) < to_timestamp(1167609600.0002) => true
            to_timestamp(1167609600.0004) = TIMESTAMPTZ '2007-01-01 00:00:00.0004Z' => true
            to_timestamp(1167609600.0004) IS DISTINCT FROM TIMESTAMPTZ '2007-01-01 00:00Z' => true
            nullif(TIMESTAMPTZ '2007-01-01 00:00Z', '2007-01-01 00:00:00.0004Z') IS NULL => false
            to_timestamp(1167609600.0004) + INTERVAL '1 month 1 hour' > TIMESTAMPTZ '2007-02-01 01:00Z' => true
            (to_timestamp(1167609600.0004) AT TIME ZONE 'Europe/Paris') > TIMESTAMP '2007-01-01 01:00' => true
            greatest(to_timestamp(0), coalesce(NULL, to_timestamp(0.0004))) <> to_timestamp(0) => true
            TIMESTAMPTZ '2007-01-01 00:00:01Z' - TIMESTAMPTZ '2007-01-01 00:00:00.0004Z' < INTERVAL '1 second' => true
            to_timestamp(1.0004) - to_timestamp(0) > INTERVAL '1 second' * 1.0003 => true
            to_timestamp(0) - INTERVAL '1 second' * 0.0004 < to_timestamp(0) => true
            to_timestamp(0) + INTERVAL '1 second' * abs(1.001) = to_timestamp(1.001) => true
            to_timestamp(0.0004)::timestamptz(3) = to_timestamp(0) => true
            trunc(0.29, 2) = 0.29 AND trunc(-1299, -2) = -1200           => true
            log(2, 8) = 3 AND log(10, 1000) = 3                          => true
            substring('x&channel_id=7&y' FROM 'channel_id=([^&]*)')      => 7
            regexp_substr('F1 F22', 'f(\\d+)', 1, 2, 'i', 1)             => 22
            regexp_substr('abc', 'a|ab') || regexp_substr('aaa', 'a+?')  => aba
            regexp_count('😀😀', 'x*')                                   => 3
            'ÉCOLE' ~* '^é[a-z]{4}$' AND 'ab' !~ 'a\\yb'                 => true
            to_char(TIMESTAMPTZ '2027-03-07 00:04:05.06', 'Dy FMDD Month YYYY HH12:MI:SS.MS am') => Sun 7 March     2027 12:04:05.060 am
            extract(second FROM TIMESTAMPTZ '2027-03-07 00:04:05.25')    => 5.25
            to_char(TIMESTAMPTZ '2028-01-31' + INTERVAL '1 month', 'MM-DD') => 02-29
            to_char(date_bin('15 minutes', TIMESTAMPTZ '2027-01-01 10:04', TIMESTAMPTZ '2000-01-01 00:05'), 'HH24:MI') => 09:50
            to_char(TIMESTAMP '2026-10-25 02:30' AT TIME ZONE 'Europe/Paris', 'HH24:MI')      => 01:30
            to_char('2026-03-29 02:30'::timestamp AT TIME ZONE 'Europe/Paris', 'HH24:MI')     => 01:30
            to_char(date_trunc('hour', TIMESTAMPTZ '2026-10-25 00:30', 'Europe/Paris'), 'HH24') => 00
            to_char(date_trunc('day', TIMESTAMPTZ '2026-10-25 12:00', 'Europe/Paris'), 'DD HH24') => 24 22
            """)
    void edges(String expression, String expected) throws SQLException {
        assertThat(valueOf(expression)).hasToString(expected);
        if (ASKS_POSTGRES) {
            try (Connection oracle = connect();
                    ResultSet answer = oracle.createStatement().executeQuery("SELECT (" + expression + ")::text")) {
                assertThat(answer.next() ? answer.getString(1).replace("5.250000", "5.25") : null)
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat('ab', 9223372036854775807)",
                "lpad('a', 2000000000, 'b')",
                "replace(repeat('a', 60000), 'a', repeat('b', 60000))",
                "regexp_replace(repeat('a', 60000), '', repeat('b', 60000), 'g')",
                "strpos(repeat('a', 60000), repeat('a', 30000) || 'b')",
                "regexp_count(repeat('a', 60000), 'a*b|a')",
                "substr('a', 1, -1)",
                "split_part('a', 'b', 0)",
                "chr(55296)",
                "1 << 64",
                "ln(0)",
                "log(0, 1)",
                "to_timestamp(1e300)",
                "date_trunc('day', 9223372036854775807::timestamp)",
                "TIMESTAMPTZ '1960-01-01' AT TIME ZONE 'Europe/Paris'"
            })
    void whatIsTooLargeOrHasNoValueIsAFault(String expression) {
        assertThat(valueOf(expression)).isNull();
        assertThat(evaluator.takeFaults()).isOne();
    }

    @Test
    void aPatternThatWouldBacktrackTakesLinearWork() {
        Effort effort = new Effort();
        Expr expr = compile("repeat('a', 50000) ~ '^(a+)+b'");
        ColumnVector value = new Evaluator(effort).evaluate(expr, new ColumnBatch(List.of()), new int[1], 1);
        assertThat(valueAt(value, 0)).isEqualTo(false);
        assertThat(effort.work()).isBetween(50_000L, 50 * 50_000L);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            s ~ '((a{1000}){1000}){1000}'     => may have 2000 parts
            s ~ '(a)\\1'                      => \\1 is not supported
            s ~ 'a(?=b)'                      => looking ahead
            s ~ '[a'                          => not a regular expression
            s ~ 'a)'                          => not a regular expression
            s ~ t                             => needs its pattern as text in single quotes
            regexp_like(s, 'a', 'g')          => only REGEXP_REPLACE
            ts AT TIME ZONE '+01:00'          => unknown time zone
            extract(fortnight FROM ts)        => unknown field 'fortnight'
            date_trunc('dow', ts)             => cannot be truncated to DOW
            to_char(ts, 'DDth')               => DDth is not supported
            INTERVAL '1' MONTH * 2            => no fixed length
            x::numeric(4, 2)                  => NUMERIC is not supported
            left(s, x)                        => LEFT needs a BIGINT, not DOUBLE
            lpad(s)                           => LPAD takes 2 or 3 arguments, not 1
            x & 1                             => & needs a BIGINT
            """)
    void mistakesAreRefusedWithTheirPlace(String expression, String message) {
        assertThatThrownBy(() -> compile(expression)).hasMessageContainingAll("line 1, column", message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s ~ 'a{990}'", "ts AT TIME ZONE 'Europe/London'"})
    void whatAShortTextStandsForCountsTowardsTheRequestsLimit(String expression) {
        String request = STREAM
                + ("CREATE QUERY q AS SELECT COALESCE(" + (expression + ",").repeat(1000) + "NULL) AS x FROM r;")
                        .repeat(300);
        assertThatThrownBy(() -> SqlCompiler.compile(request, name -> null))
                .hasMessageContaining("terms in one request");
    }

    /** Libraries of mathematics differ in the last bits. */
    private static boolean agree(@Nullable Object ours, @Nullable Object theirs) {
        return (ours instanceof Double one && theirs instanceof Double other)
                ? Math.abs(one - other) <= 4 * Math.ulp(other)
                : Objects.equals(ours, theirs);
    }

    private static ColumnBatch randomRows(SplittableRandom random) {
        List<String> letters = List.of("a", "a", "b", "b", "B", "/", " ", "é", "😀");
        ColumnBatch batch = new ColumnBatch(Stream.of("s", "t", "n", "m", "x", "y", "ts")
                .map(column -> compile(column).type())
                .toList());
        for (int row = 0; row < ROWS; row++) {
            for (int text = 0; text < 2; text++) {
                batch.column(text).texts[row] = random.ints(random.nextInt(text == 0 ? 10 : 3), 0, letters.size())
                        .mapToObj(letters::get)
                        .collect(Collectors.joining());
            }
            batch.column(2).longs[row] = random.nextInt(-4, 12);
            batch.column(3).longs[row] = random.nextBoolean() ? random.nextInt(-2, 4) : random.nextInt(-99_999, 99_999);
            batch.column(4).doubles[row] = random.nextInt(8) == 0 ? 0 : random.nextDouble(-50, 500);
            batch.column(5).doubles[row] = random.nextDouble(-1.3, 1.3);
            // From 1981 to 2023, for which every source of zones' rules agrees.
            batch.column(6).longs[row] = random.nextLong(350_000_000_000L, 1_700_000_000_000L);
            if (random.nextInt(3) == 0) {
                batch.column(random.nextInt(batch.columnCount())).setNull(row);
            }
        }
        batch.setRowCount(ROWS);
        return batch;
    }

    private static Connection connect() throws SQLException {
        Connection oracle = DriverManager.getConnection(ORACLE);
        oracle.createStatement().execute("SET TimeZone = 'UTC'");
        return oracle;
    }

    private static void load(ColumnBatch batch, Connection oracle) throws SQLException {
        oracle.createStatement()
                .execute(
                        "CREATE TEMP TABLE r (id INT PRIMARY KEY, s TEXT, t TEXT, n INT, m BIGINT, x FLOAT8, y FLOAT8, ts TIMESTAMPTZ)");
        try (PreparedStatement insert =
                oracle.prepareStatement("INSERT INTO r VALUES (?, ?, ?, ?, ?, ?, ?, ?::TIMESTAMPTZ)")) {
            for (int row = 0; row < ROWS; row++) {
                insert.setInt(1, row);
                List<@Nullable Object> values = rowAt(batch, row);
                for (int column = 0; column < values.size(); column++) {
                    Object value = values.get(column);
                    insert.setObject(
                            column + 2,
                            column == 6 && value instanceof Long ms
                                    ? Instant.ofEpochMilli(ms).toString()
                                    : value);
                }
                insert.execute();
            }
        }
    }

    /** One row's failure would fail them all, so then they are asked one by one. */
    private static List<@Nullable Object> ask(Connection oracle, String expression, ColumnType type) {
        String value =
                type == ColumnType.TIMESTAMP ? "round(extract(epoch FROM " + expression + ") * 1000)" : expression;
        List<@Nullable Object> all = select(oracle, value + " FROM r ORDER BY id", type);
        for (int row = all.size(); row < ROWS; row++) {
            List<@Nullable Object> one = select(oracle, value + " FROM r WHERE id = " + row, type);
            all.add(one.isEmpty() ? null : one.get(0));
        }
        return all;
    }

    private static List<@Nullable Object> select(Connection oracle, String text, ColumnType type) {
        List<@Nullable Object> values = new ArrayList<>();
        try (PreparedStatement select = oracle.prepareStatement("SELECT " + text);
                ResultSet rows = select.executeQuery()) {
            while (rows.next()) {
                Object value = rows.getObject(1);
                if (value instanceof Number number && type == ColumnType.DOUBLE) {
                    value = Double.isFinite(number.doubleValue()) ? number.doubleValue() : null;
                } else if (value instanceof Number number) {
                    value = number.longValue();
                }
                values.add(value);
            }
        } catch (SQLException failed) {
            values.clear();
        }
        return values;
    }

    private @Nullable Object valueOf(String expression) {
        return valueAt(evaluator.evaluate(compile(expression), new ColumnBatch(List.of()), new int[1], 1), 0);
    }

    private static List<@Nullable Object> rowAt(ColumnBatch batch, int row) {
        List<@Nullable Object> values = new ArrayList<>();
        IntStream.range(0, batch.columnCount()).forEach(column -> values.add(valueAt(batch.column(column), row)));
        return values;
    }

    private static @Nullable Object valueAt(ColumnVector values, int row) {
        ByteWriter out = new ByteWriter();
        ResultValues.write(values, row, out);
        return ResultValues.read(new ByteReader(out.view()));
    }

    private static Expr compile(String expression) {
        Statement query = SqlCompiler.compile(
                        STREAM + "CREATE QUERY q AS SELECT " + expression + " FROM r", name -> null)
                .get(1);
        return ((Statement.CreateQuery) query).plan().outputs().get(0);
    }
}
