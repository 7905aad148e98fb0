package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a query with {@code run} over tables that DuckDB has made, and expects DuckDB's answer to another. */
final class AgainstDuckDb implements AutoCloseable {
    /** DuckDB rounds as it adds, and Millrace only at the end. */
    private static final MathContext DIGITS = new MathContext(11);

    private final Path dir;
    private final String definitions;
    private final Connection duckDb;
    private final List<String> files = new ArrayList<>();

    /** Each table is given as the SELECT that makes it, under the name of its stream or table in the definitions. */
    AgainstDuckDb(Path dir, String definitions, List<Map.Entry<String, String>> tables) throws SQLException {
        this.dir = dir;
        this.definitions = definitions;
        duckDb = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("CREATE MACRO draw(i, salt, n) AS (hash(i * 101 + salt) % n)::BIGINT");
            for (Map.Entry<String, String> table : tables) {
                Path file = dir.resolve(table.getKey() + ".csv");
                statement.execute("CREATE TABLE " + table.getKey() + " AS " + table.getValue());
                statement.execute("COPY " + table.getKey() + " TO '" + file + "'");
                files.add(file.toString());
            }
        }
    }

    /** It compares the columns that DuckDB's answer has, by name, and the rows in any order. */
    void assertSame(String ours, String theirs) throws IOException, SQLException {
        Path sql = Files.writeString(dir.resolve("q.sql"), definitions + "CREATE QUERY q AS " + ours);
        List<List<String>> lines = succeed(
                        Stream.concat(Stream.of("run", sql.toString(), "--as=csv", "--zone=UTC"), files.stream())
                                .toArray(String[]::new))
                .lines()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        List<String> expected = new ArrayList<>();
        List<String> names = new ArrayList<>();
        try (Statement statement = duckDb.createStatement();
                ResultSet rows = statement.executeQuery(theirs)) {
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                names.add(rows.getMetaData().getColumnLabel(column));
            }
            while (rows.next()) {
                List<String> row = new ArrayList<>();
                for (String name : names) {
                    row.add(
                            rows.getObject(name) instanceof Timestamp
                                    ? rows.getObject(name, LocalDateTime.class)
                                            .toInstant(ZoneOffset.UTC)
                                            .toString()
                                    : Objects.toString(rows.getObject(name), ""));
                }
                expected.add(normalise(row));
            }
        }
        assertThat(lines.get(0)).containsAll(names);
        List<String> given = lines.stream()
                .skip(1)
                .map(line -> normalise(names.stream()
                        .map(name -> line.get(lines.get(0).indexOf(name)))
                        .toList()))
                .sorted()
                .toList();
        assertThat(expected).hasSizeGreaterThan(3);
        assertThat(given).isEqualTo(expected.stream().sorted().toList());
    }

    @Override
    public void close() throws SQLException {
        duckDb.close();
    }

    private static String normalise(List<String> row) {
        return row.stream()
                .map(cell -> cell.matches("\\d{4}-.*Z")
                        ? Instant.parse(cell).toString()
                        : cell.matches("-?\\d+\\.\\d+(E-?\\d+)?")
                                ? new BigDecimal(cell)
                                        .round(DIGITS)
                                        .stripTrailingZeros()
                                        .toPlainString()
                                : cell)
                .collect(Collectors.joining("|"));
    }
}
