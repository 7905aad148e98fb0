package dev.millrace.cli.client;

import dev.millrace.cli.output.Terminal;
import dev.millrace.client.Listing;
import dev.millrace.client.StatementResult;
import dev.millrace.records.ColumnType;
import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement's outcome as {@code sql} prints it. */
final class StatementText {
    private static final Pattern BETWEEN_LAYOUT = Pattern.compile("[^\\r\\n\\t]+");

    private StatementText() {}

    static void print(StatementResult result, PrintWriter out) {
        if (result.listing().isPresent()) {
            print(result.listing().get(), out);
            result.notice().ifPresent(notice -> out.print(Terminal.plain("notice: " + notice) + "\n"));
        } else {
            String notice = result.notice().map(text -> "; " + text).orElse("");
            out.print(Terminal.plain(result.name() + ": " + outcome(result) + notice) + "\n");
        }
    }

    /** Definitions are printed bare and with their line breaks, so that the output can be run. */
    private static void print(Listing listing, PrintWriter out) {
        if (listing.columns().equals(List.of("sql"))) {
            listing.rows().forEach(row -> out.print(keepingLayout(String.valueOf(row.get(0))) + "\n"));
            return;
        }
        List<List<Object>> rows = listing.rows().stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(
                                column -> cell(row.get(column), listing.types().get(column)))
                        .toList())
                .toList();
        Terminal.table(listing.columns(), rows, out);
    }

    private static String keepingLayout(String sql) {
        return BETWEEN_LAYOUT.matcher(sql).replaceAll(run -> Matcher.quoteReplacement(Terminal.plain(run.group())));
    }

    private static Object cell(@Nullable Object value, ColumnType type) {
        if (value instanceof Long time && type == ColumnType.TIMESTAMP) {
            return Terminal.time(time);
        }
        return value == null ? "" : value;
    }

    private static String outcome(StatementResult result) {
        if (result.startsAt().isPresent()) {
            return (result.ofTable() ? "table changes at " : "query starts at ")
                    + Terminal.time(result.startsAt().getAsLong());
        } else if (result.endsAt().isPresent()) {
            return "query ends at " + Terminal.time(result.endsAt().getAsLong())
                    + with(result.droppedQueries().orElse(List.of()));
        }
        String kind = result.ofTable() ? "table" : "stream";
        return result.droppedQueries()
                .map(names -> kind + " is dropped" + with(names))
                .orElse("done");
    }

    private static String with(List<String> dropped) {
        return dropped.isEmpty() ? "" : ", with " + String.join(", ", dropped);
    }
}
