package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.output.Terminal;
import dev.millrace.client.Cursor;
import dev.millrace.records.Notice;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are left as a kill would leave them, with lines printed since the cursors were saved. */
class TailPrinterTest {
    private static final Notice LATE = new Notice(Notice.Cause.LATE, 10, 20, 3, 9000);

    private Path cursors;
    private Path output;

    @BeforeEach
    void createOutput(@TempDir Path dir) throws IOException {
        cursors = dir.resolve("cursors");
        output = Files.writeString(dir.resolve("output"), "{\"query\":\"q\",\"window_end\":77000}\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLineThatWasPrintedBeforeAKillIsNotPrintedAgain(boolean json) throws IOException {
        printUntilKilled(json, printer -> {
            printer.onLoss("q", 1000, 2000);
            printer.onShort("q", LATE);
            printer.onShort("q", new Notice(Notice.Cause.DELAYED, 1000, 50_000, 0));
        });
        String printed = Files.readString(output);

        assertThat(resume()).contains(Cursor.after("q", 2000).withNoticesAfter(9000));
        assertThat(output).hasContent(printed);
        assertThat(printed).hasLineCount(4);
    }

    @Test
    void aLineThatTheKillCutIsTakenOff() throws IOException {
        printUntilKilled(true, printer -> printer.onLoss("q", 1000, 2000));
        String whole = Files.readString(output);
        append("{\"query\":\"q\",\"window_start\":2000,\"window_end\":3000,\"rows\":[{");

        assertThat(resume()).contains(Cursor.after("q", 2000));
        assertThat(Files.readString(output)).isEqualTo(whole);
    }

    @Test
    void soIsAWindowForPeopleThatMayHaveHadMoreRows() throws IOException {
        printUntilKilled(false, printer -> {});
        append(row(2000) + row(2000));
        String whole = Files.readString(output);
        append(row(3000) + row(3000));

        assertThat(resume()).contains(Cursor.after("q", 2000));
        assertThat(Files.readString(output)).isEqualTo(whole);
    }

    @Test
    void whatOthersHaveAddedStaysAndMovesNothing() throws IOException {
        printUntilKilled(true, printer -> printer.onLoss("q", 1000, 2000));
        append("{\"query\":\"other\",\"window_end\":5000}\n-- STALE\n{broken\nq  q  q\nno newline");
        String whole = Files.readString(output);

        assertThat(resume()).contains(Cursor.after("q", 2000));
        assertThat(Files.readString(output)).isEqualTo(whole);
    }

    @Test
    void anotherOutputIsNotRead() throws IOException {
        printUntilKilled(true, printer -> printer.onLoss("q", 1000, 2000));
        output = Files.copy(output, output.resolveSibling("copy"));

        assertThat(resume()).isEmpty();
    }

    @Test
    void aCursorFileKeepsTheWholeCursorAndMayBeOfAnEarlierRelease() throws IOException {
        Files.writeString(cursors, "{\"q\":5}");
        assertThat(resume()).contains(Cursor.after("q", 5));
        CursorFile file = new CursorFile(cursors, null, List.of("q"));
        file.setLife("q", 3);
        file.advance(Cursor.after("q", 6).withNoticesAfter(7));
        file.save();

        assertThat(resume()).contains(Cursor.after("q", 6).withNoticesAfter(7).withLife(3));
    }

    private static String row(long end) {
        return Terminal.time(end) + "  q  n=1\n";
    }

    private void append(String text) throws IOException {
        Files.writeString(output, text, StandardOpenOption.APPEND);
    }

    private void printUntilKilled(boolean json, Consumer<TailPrinter> lines) throws IOException {
        try (OutputFile file = OutputFile.at(output);
                PrintWriter out =
                        new PrintWriter(new FileOutputStream(output.toFile(), true), true, StandardCharsets.UTF_8)) {
            lines.accept(new TailPrinter(
                    out,
                    new PrintWriter(Writer.nullWriter()),
                    json,
                    TimeColumns.NONE,
                    1,
                    new CursorFile(cursors, file, List.of("q"))));
        }
    }

    private Optional<Cursor> resume() throws IOException {
        try (OutputFile file = OutputFile.at(output)) {
            return new CursorFile(cursors, file, List.of("q")).cursorOf("q");
        }
    }
}
