package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Cursor;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailPrinterTest {
    /** The files are looked at as a kill would leave them, just after a line has gone out. */
    @Test
    @KnownBug("E36")
    void aLineThatWasPrintedBeforeAKillIsNotPrintedAgain(@TempDir Path dir) throws IOException {
        Path path = dir.resolve("cursors");
        StringWriter out = new StringWriter();
        TailPrinter printer = new TailPrinter(
                new PrintWriter(out),
                new PrintWriter(Writer.nullWriter()),
                true,
                TimeColumns.NONE,
                1,
                new CursorFile(path));

        printer.onLoss("q", 1000, 2000);

        assertThat(out.toString()).contains("2000");
        assertThat(new CursorFile(path).cursorOf("q")).contains(Cursor.after("q", 2000));
    }
}
