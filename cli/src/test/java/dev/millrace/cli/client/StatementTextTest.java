package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Listing;
import dev.millrace.client.StatementResult;
import dev.millrace.records.ColumnType;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class StatementTextTest {
    @Test
    void aListingIsATableWithReadableTimes() {
        Listing listing = new Listing(
                List.of("name", "size_ms", "starts_at"),
                List.of(ColumnType.VARCHAR, ColumnType.BIGINT, ColumnType.TIMESTAMP),
                List.of(List.of("load", 30_000L, 0L), Arrays.asList("sag", null, 1000L)));

        assertThat(print(listing)).isEqualTo("""
                name  size_ms  starts_at
                load   30,000  1970-01-01T00:00:00.000Z
                sag            1970-01-01T00:00:01.000Z
                """);
    }

    @Test
    void definitionsKeepTheirLinesButCannotSteerTheTerminal() {
        Listing listing = new Listing(
                List.of("sql"), List.of(ColumnType.VARCHAR), List.of(List.of("SELECT '$1\\' -- \033[2J\n\tFROM s;")));

        assertThat(print(listing)).isEqualTo("SELECT '$1\\' -- \\" + "u001b[2J\n\tFROM s;\n");
    }

    private static String print(Listing listing) {
        StringWriter out = new StringWriter();
        StatementText.print(
                new StatementResult(
                        "",
                        OptionalLong.empty(),
                        OptionalLong.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.of(listing),
                        false),
                new PrintWriter(out));
        return out.toString();
    }
}
