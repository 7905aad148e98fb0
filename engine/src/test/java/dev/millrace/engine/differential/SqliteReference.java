package dev.millrace.engine.differential;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.sqlite.Function;

/**
 * Answers queries with SQLite. The view {@code seen} has the records of a query's lifetime, and {@code windowed} has each
 * of them once for every window that holds it. A few added functions supply overflow as NULL and exact sums.
 */
final class SqliteReference implements AutoCloseable {
    private static final int SQLITE_INTEGER = 1;
    private static final int SQLITE_NULL = 5;

    private final Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");

    SqliteReference(List<RandomRecords.Batch> batches) throws SQLException {
        Function.create(connection, "int64", scalar((value, digits) -> value instanceof Long ? value : null));
        Function.create(connection, "finite", scalar((value, digits) -> finite(value.doubleValue())));
        Function.create(
                connection,
                "within64",
                scalar((value, digits) ->
                        value.doubleValue() >= -0x1p63 && value.doubleValue() < 0x1p63 ? value : null));
        Function.create(
                connection,
                "round_exact",
                scalar((value, digits) ->
                        nearest(new BigDecimal(value.doubleValue()).setScale(digits, RoundingMode.HALF_UP))));
        Function.create(connection, "sum_exact", new ExactSum(false));
        Function.create(connection, "avg_exact", new ExactSum(true));
        execute("PRAGMA case_sensitive_like = ON");
        execute("CREATE TABLE records "
                + RandomRecords.COLUMNS.replace(")", ", accepted_at INT, position INTEGER PRIMARY KEY)"));
        execute("CREATE INDEX by_time ON records (accepted_at)");
        for (RandomRecords.Batch batch : batches) {
            insert(batch);
        }
    }

    /** Each row is its window's end, then its values. */
    List<List<Object>> answer(Query query, long from, long until) throws SQLException {
        String views = """
                WITH RECURSIVE
                  seen AS (SELECT * FROM records WHERE accepted_at >= %1$d AND accepted_at < %2$d),
                  ends(window_end) AS (
                    SELECT %3$d / %5$d * %5$d UNION ALL SELECT window_end + %5$d FROM ends WHERE window_end + %5$d <= %4$d),
                  windowed AS (
                    SELECT *, window_end - %6$d AS window_start FROM ends CROSS JOIN seen
                    WHERE accepted_at >= window_end - %6$d AND accepted_at < window_end)
                """.formatted(
                        query.startsAt(),
                        query.endsAt(),
                        from,
                        Math.min(until, query.endsAt()),
                        query.slideMs(),
                        query.sizeMs());
        List<List<Object>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(views + query.select().sqlite())) {
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(plain(result.getObject(column)));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static Object plain(Object value) {
        if (value instanceof Integer small) {
            return small.longValue();
        }
        return value instanceof Double real ? (Object) (real + 0.0) : value;
    }

    private void insert(RandomRecords.Batch batch) throws SQLException {
        String values = "?, ".repeat(batch.rows().get(0).size()) + batch.acceptedAt() + ", NULL";
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO records VALUES (" + values + ")")) {
            for (List<Object> row : batch.rows()) {
                for (int column = 0; column < row.size(); column++) {
                    insert.setObject(column + 1, row.get(column));
                }
                insert.executeUpdate();
            }
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static Double finite(double value) {
        return Double.isFinite(value) ? value : null;
    }

    /** Through text, since BigDecimal's own conversion is not always the nearest on Java 17. */
    private static Double nearest(BigDecimal exact) {
        return finite(Double.parseDouble(exact.toString()));
    }

    private interface Scalar {
        Number apply(Number value, int digits);
    }

    /** A function of a number and an optional integer, which gives NULL for NULL. */
    private static Function scalar(Scalar body) {
        return new Function() {
            @Override
            protected void xFunc() throws SQLException {
                if (value_type(0) == SQLITE_NULL) {
                    return;
                }
                Number value = value_type(0) == SQLITE_INTEGER ? (Number) value_long(0) : (Number) value_double(0);
                Number outcome = body.apply(value, args() > 1 ? value_int(1) : 0);
                if (outcome instanceof Long integer) {
                    result(integer);
                } else if (outcome instanceof Double real) {
                    result(real);
                }
            }
        };
    }

    private static final class ExactSum extends Function.Aggregate {
        private final boolean averages;
        private BigDecimal sum = BigDecimal.ZERO;
        private long count;
        private boolean ofIntegers;

        ExactSum(boolean averages) {
            this.averages = averages;
        }

        @Override
        protected void xStep() throws SQLException {
            if (value_type(0) != SQLITE_NULL) {
                ofIntegers = value_type(0) == SQLITE_INTEGER;
                sum = sum.add(ofIntegers ? BigDecimal.valueOf(value_long(0)) : new BigDecimal(value_double(0)));
                count++;
            }
        }

        @Override
        protected void xFinal() throws SQLException {
            Double rounded = count == 0 ? null : nearest(sum);
            if (rounded != null && (averages || !ofIntegers)) {
                result(averages ? rounded / (double) count : rounded);
            } else if (rounded != null && sum.toBigInteger().bitLength() < Long.SIZE) {
                result(sum.longValueExact());
            }
        }
    }
}
