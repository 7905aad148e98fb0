package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.cli.security.Keyring;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Real nodes, and the ways in which PostgreSQL's own clients reach them. */
record PostgresCluster(Path dir, int port, boolean secure) {
    static PostgresCluster start(Path dir, int nodes, boolean secure) {
        PostgresCluster cluster = new PostgresCluster(dir, FreePorts.inARow(2 * nodes), secure);
        List<String> command = new ArrayList<>(
                List.of("cluster", "start", "--dir=" + dir, "--nodes=" + nodes, "--port=" + cluster.port));
        if (secure) {
            command.add("--secure");
        }
        succeed(command.toArray(String[]::new));
        return cluster;
    }

    void stop() {
        run("cluster", "stop", "--dir=" + dir);
    }

    Keyring keys() {
        return new Keyring(dir.resolve("security"));
    }

    /** Runs one of the project's commands, as the administrator. */
    String command(String... words) {
        List<String> access = secure
                ? List.of(
                        "--url=https://127.0.0.1:" + port,
                        "--ca=" + keys().authority(),
                        "--token-file=" + keys().adminToken())
                : List.of("--url=http://127.0.0.1:" + port);
        return succeed(Stream.concat(Stream.of(words), access.stream()).toArray(String[]::new));
    }

    void ingest(String stream, String csv) throws IOException {
        command(
                "ingest",
                "--allow-late",
                stream,
                Files.writeString(Files.createTempFile(dir, stream, ".csv"), csv)
                        .toString());
    }

    Connection connect(int node, String password, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (port + 2 * node) + "/millrace?" + options, "anyone", password);
    }

    /** All that psql prints for a script. Skips the test where psql is not installed. CI installs it. */
    String psql(Map<String, String> environment, String script) throws IOException {
        assumeTrue(Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, "psql"))));
        ProcessBuilder psql = new ProcessBuilder(
                        "psql", "-XAw", "-h", "127.0.0.1", "-p", "" + port, "-U", "anyone", "-v", "VERBOSITY=verbose")
                .redirectInput(Files.writeString(Files.createTempFile(dir, "script", ".sql"), script)
                        .toFile())
                .redirectErrorStream(true);
        psql.environment().keySet().removeIf(name -> name.startsWith("PG"));
        psql.environment().putAll(environment);
        return Stalls.leftOutOf(new String(psql.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    }

    static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    static List<String> rows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return rows(statement.executeQuery(sql));
        }
    }

    /** Each as its values with bars between them. */
    static List<String> rows(ResultSet results) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (results.next()) {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                values.add(String.valueOf(results.getObject(column)));
            }
            rows.add(String.join("|", values));
        }
        return rows;
    }

    /** In order, and with none of a stall. */
    static List<String> warningsOf(Statement statement) throws SQLException {
        return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                .map(warning -> Stalls.leftOutOf(warning.getMessage()))
                .filter(message -> !message.isEmpty())
                .toList();
    }

    static void assertRefused(String sqlState, String words, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    }
}
