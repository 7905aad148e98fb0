package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SqlShellTest {
    @TempDir
    Path dir;

    private final StringWriter err = new StringWriter();

    @Test
    void aStatementEndsAtASemicolonThatIsNotQuoted() {
        assertThat(List.of("a;", "a; -- it's done", "a ';'';' ;\n", "", "/* only; */", "exit", "\\q"))
                .allMatch(SqlShell::isComplete);
        assertThat(List.of("a", "a ';", "a \";", "a; b", "a -- ;", "a; /* ;", "a ''';"))
                .noneMatch(SqlShell::isComplete);
    }

    @Test
    void itOutlivesARefusalAndRecallsAnEarlierSitting() throws IOException {
        String query = "SELECT 'a;\n\\b'  != !!;";
        assertThat(entriesRunBy("-- nothing\nbad;\n" + query + "\n")).containsExactly("bad;", query);
        assertThat(err.toString()).contains("error: refused");
        String previous = "\020";
        assertThat(entriesRunBy(previous + "\nexit\nnever;\n")).containsExactly(query);
    }

    @Test
    void itsHistoryLeavesOutASinksSecret() throws IOException {
        assertThat(entriesRunBy("SHOW SINKS;\nCREATE SINK k FROM q\nWITH (authorization = 'sesame');\n"))
                .hasSize(2);
        assertThat(dir.resolve("history")).content().contains("SHOW SINKS").doesNotContain("sesame");
    }

    private List<String> entriesRunBy(String keys) throws IOException {
        List<String> entries = new ArrayList<>();
        Consumer<String> execute = entry -> {
            entries.add(entry);
            if (entry.startsWith("bad")) {
                throw new MillraceException(ErrorCode.BAD_SQL, "refused");
            }
        };
        InputStream typed = new ByteArrayInputStream(keys.getBytes(StandardCharsets.UTF_8));
        try (DumbTerminal terminal =
                new DumbTerminal("test", "ansi", typed, OutputStream.nullOutputStream(), StandardCharsets.UTF_8)) {
            new SqlShell(execute, List::of, new PrintWriter(new StringWriter()), new PrintWriter(err, true))
                    .converse(terminal, dir.resolve("history"));
        }
        return entries;
    }
}
