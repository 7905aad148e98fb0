package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps {@code docs/from-flink.md} true: its examples run, and what it calls unsupported is refused. */
class FromFlinkTest {
    @TempDir
    Path dir;

    @Test
    void theExamplesRun() throws IOException {
        assertThat(succeed(commandFor(examples()))).contains("\"mean\":2.0", "\"total\":4.0");
    }

    static Stream<String> unsupported() throws IOException {
        return found("\\| `(SELECT [^`]* FROM [^`]*)` \\|");
    }

    @ParameterizedTest
    @MethodSource("unsupported")
    void isRefusedAtItsOwnLine(String select) throws IOException {
        String examples = examples();
        long line = examples.lines().count() + 1;
        assertFails(run(commandFor(examples + "CREATE QUERY other AS " + select)), 1, "line " + line + ", column");
    }

    private String[] commandFor(String sql) throws IOException {
        Path readings = Files.writeString(
                dir.resolve("readings.csv"), "ts,kw\n2026-07-01T10:00:00Z,1\n2026-07-01T10:00:01Z,3\n");
        return new String[] {
            "run", Files.writeString(dir.resolve("page.sql"), sql).toString(), readings.toString(), "--json"
        };
    }

    private static String examples() throws IOException {
        return found("(?s)```sql\n(.*?)```").collect(Collectors.joining());
    }

    private static Stream<String> found(String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(Path.of("../docs/from-flink.md")))
                .results()
                .map(match -> match.group(1));
    }
}
