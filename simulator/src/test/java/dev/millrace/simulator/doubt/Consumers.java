package dev.millrace.simulator.doubt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.client.TailCommand;
import dev.millrace.cli.run.RunCommand;
import dev.millrace.client.Cursor;
import dev.millrace.client.Listing;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.StatementResult;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Notice;
import dev.millrace.simulator.doubt.Told.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The real programs that users read results with. Each gives what it was told, by name. */
final class Consumers {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final String TIME = "(\\d{4}-\\d\\d-\\d\\d[ T][\\d:.]+)(?:Z|\\+00)";
    /** A SELECT names only the first of the windows that may be missing. */
    private static final Pattern SPAN = Pattern.compile(
            "(first )?(?:between|from) " + TIME + " (?:and|to) " + TIME + "(, and later results may differ)?");

    private Consumers() {}

    static Map<String, Told> http(URI url, List<String> names, long after) {
        String body = names.stream()
                .map(name -> "{\"name\":\"" + name + "\",\"after\":" + after + "}")
                .collect(Collectors.joining(",", "{\"queries\":[", "]}"));
        String reply = HTTP.sendAsync(
                        HttpRequest.newBuilder(url.resolve("/v1/subscribe"))
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
        assertThat(reply).contains(Front.OVER);
        return Told.ofLines(names, after, reply.lines().map(Told::parse));
    }

    static Map<String, Told> javaClient(URI url, List<String> names) {
        Map<String, Told> all = Told.ofLines(names, 0, Stream.of());
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onWindow(Window window) {
                assertThat(of(window.query()).rowsByEnd.tailMap(window.end())).isEmpty();
                of(window.query())
                        .addWindow(
                                window.end(),
                                window.gap() || window.partial(),
                                window.rows().stream().map(Row::of).toList());
            }

            @Override
            public void onLoss(String query, long from, long to) {
                of(query).marks.add(new Gap(from, to));
            }

            @Override
            public void onShort(String query, Notice notice) {
                of(query).addNotice(notice.from(), notice.to(), notice.onward());
            }

            private Told of(String query) {
                return Objects.requireNonNull(all.get(query));
            }
        };
        try (MillraceClient client = MillraceClient.connect(List.of(url));
                Subscription subscription =
                        client.subscribe(names.stream().map(Cursor::fromStart).toList(), listener)) {
            assertThat(subscription
                            .done()
                            .handle((none, error) -> String.valueOf(error))
                            .join())
                    .contains(Front.OVER);
        }
        return all;
    }

    /** It ends after a few windows, and is started again from its cursor file. */
    static Map<String, Told> tail(URI url, List<String> names, int windows, Path dir) {
        StringWriter out = new StringWriter();
        String notes = "";
        for (int count : new int[] {windows, windows, Integer.MAX_VALUE}) {
            notes = execute(
                    new TailCommand(),
                    out,
                    Stream.concat(
                            Stream.of(
                                    "--url=" + url,
                                    "--json",
                                    "--from-start",
                                    "--cursor=" + dir.resolve("cursor"),
                                    "-n" + count),
                            names.stream()));
        }
        assertThat(notes).contains(Front.OVER);
        return Told.ofLines(names, 0, out.toString().lines().map(Told::parse));
    }

    static Map<String, Told> select(URI url, List<String> names, long after) {
        try (MillraceClient client = MillraceClient.connect(List.of(url))) {
            return names.stream()
                    .collect(Collectors.toMap(
                            name -> name,
                            name -> toldBy(
                                    client.sql("SELECT * FROM " + name + " WHERE window_end > " + after)
                                            .get(0),
                                    after)));
        }
    }

    private static Told toldBy(StatementResult answer, long after) {
        Listing listing = answer.listing().orElseThrow();
        Told told = new Told(after);
        for (List<@Nullable Object> values : listing.rows()) {
            Map<String, @Nullable Object> row = new HashMap<>();
            listing.columns().forEach(column -> row.put(column, values.get(row.size())));
            long end = (Long) Objects.requireNonNull(row.get("window_end"));
            told.addWindow(
                    end,
                    Objects.equals(row.get("gap"), true) || Objects.equals(row.get("partial"), true),
                    Stream.concat(told.rowsByEnd.getOrDefault(end, List.of()).stream(), Stream.of(Row.of(row)))
                            .toList());
        }
        answer.notice().ifPresent(text -> addNotices(text, told));
        return told;
    }

    /** The records are those of the stream {@code s}. */
    static Map<String, Told> run(String statements, List<String> names, String ndjson, Path dir) throws IOException {
        StringWriter out = new StringWriter();
        String notes = execute(
                new RunCommand(),
                out,
                Stream.of(
                        Files.writeString(dir.resolve("stack.sql"), statements).toString(),
                        Files.writeString(dir.resolve("s.ndjson"), ndjson).toString(),
                        "--json"));
        assertThat(out.toString()).as(notes).isNotEmpty();
        Map<String, Told> all = Told.ofLines(names, 0, out.toString().lines().map(Told::parse));
        all.forEach((name, told) -> notes.lines()
                .filter(note -> note.matches(".*\\b" + name + ": .*"))
                .forEach(note -> addNotices(note, told)));
        return all;
    }

    private static void addNotices(String text, Told told) {
        SPAN.matcher(text)
                .results()
                .forEach(span -> told.addNotice(
                        timeOf(span.group(2)),
                        timeOf(span.group(3)) + (span.group().startsWith("from") ? 1 : 0),
                        span.group(1) != null || span.group(4) != null));
    }

    private static long timeOf(String text) {
        return Instant.parse(text.replace(' ', 'T') + "Z").toEpochMilli();
    }

    /** Returns its standard error. */
    private static String execute(Object command, StringWriter out, Stream<String> arguments) {
        StringWriter err = new StringWriter();
        new CommandLine(command)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments.toArray(String[]::new));
        return err.toString();
    }
}
