package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row that a HAVING leaves out may be a failed sensor's or a true fall. Each meaning has a statement, and the notice leads from one to the other. */
class AlarmOverHavingTest {
    private static final String RECORDS = """
            ts,k,kw
            1800000000000,1,600
            1800000001000,1,900
            1800000002000,1,100
            1800000003000,1,100
            1800000004000,1,900
            1800000005000,1,600
            1800000006000,1,600
            """;

    @TempDir
    Path dir;

    @Test
    void aRowThatIsLeftOutIsNoReading() throws IOException {
        assertThat(changesOf(run("RAISE WHEN kw > 800"))).containsExactly("raised 02", "cleared 06");
    }

    @Test
    void theNoticesFormClearsOnSuchARow() throws IOException {
        String notice = run("RAISE WHEN kw > 800")
                .err()
                .lines()
                .filter(line -> line.contains("stays raised"))
                .findFirst()
                .orElseThrow();
        CommandsTest.Outcome advised = run(notice.substring(notice.indexOf("RAISE WHEN")));
        assertThat(changesOf(advised)).containsExactly("raised 02", "cleared 03", "raised 05", "cleared 06");
        assertThat(advised.err()).doesNotContain("stays raised");
    }

    private CommandsTest.Outcome run(String conditions) throws IOException {
        String sql = """
                CREATE STREAM s (ts TIMESTAMP, k INT, kw DOUBLE, WATERMARK FOR ts AS ts);
                CREATE ALARM a ON (
                    SELECT k, AVG(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k HAVING AVG(kw) > 500
                ) PER k
                """ + conditions;
        return CommandsTest.run(
                "run",
                Files.writeString(dir.resolve("a.sql"), sql).toString(),
                Files.writeString(dir.resolve("s.csv"), RECORDS).toString(),
                "-q",
                "a",
                "--as=csv");
    }

    /** Each change, with the second at which it came. */
    private static List<String> changesOf(CommandsTest.Outcome outcome) {
        return outcome.out()
                .lines()
                .skip(1)
                .map(line -> line.replaceAll(".*,(raised|cleared),[^,]*:(\\d\\d)\\.000Z,.*", "$1 $2"))
                .toList();
    }
}
