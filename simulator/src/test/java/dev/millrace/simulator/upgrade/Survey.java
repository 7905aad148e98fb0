package dev.millrace.simulator.upgrade;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Token;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.Lookup;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Webhooks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that a cluster can be asked about what it holds, as lines that name no class and no format. */
final class Survey {
    private static final long DAY_MS = 86_400_000;

    private final Site site;
    private final List<String> lines = new ArrayList<>();

    private Survey(Site site) {
        this.site = site;
    }

    static List<String> of(Site site) {
        Survey survey = new Survey(site);
        survey.definitions();
        survey.access();
        survey.names("TABLES").forEach(survey::table);
        Stream.of("readings", "history", "imported").forEach(survey::log);
        survey.results();
        // No release finds its own plans outdated. OutdatedQueriesTest says which a later one finds.
        survey.add(
                "problems",
                site.await(survey.admin().status()).problems().stream()
                        .filter(problem -> !problem.contains(" is outdated, "))
                        .toList());
        return survey.lines;
    }

    /** What release 0.4.0 added: owners, notices, and what the sinks' receivers have been sent. */
    static List<String> ofNewerFeatures(Site site) {
        Survey survey = new Survey(site);
        survey.ask("SHOW OWNERS").forEach(row -> survey.add("owner", row.toArray()));
        Stream.of("sums", "on_the_clock", "gas_days", "dips")
                .forEach(name -> survey.lines.addAll(ofNotices(site, name, Site.timeAt(Story.STOP_SECOND))));
        for (String sink : Story.JSON_SINKS) {
            site.webhooks().postsTo(Story.urlOf(sink)).stream()
                    .filter(post -> post.answer() == Webhooks.Answer.TAKES)
                    .flatMap(post -> post.elements().stream())
                    .filter(result -> result.containsKey("rows"))
                    .forEach(result -> survey.add("posted " + sink, result.get("rows")));
        }
        survey.add(
                "posts of the paused sink",
                site.webhooks().postsTo(Story.urlOf("pager")).size());
        return survey.lines;
    }

    /** Those about earlier times only, since a restart adds a notice of its own. */
    static List<String> ofNotices(Site site, String name, long before) {
        return site.read(List.of(new Cursor(name, 0L))).stream()
                .flatMap(line -> line.noticeFor(name).stream())
                .filter(notice -> notice.to() < before)
                .map(notice -> "notice " + name + ": "
                        + line(notice.cause().word(), notice.from(), notice.to(), notice.count()))
                .sorted()
                .toList();
    }

    static List<String> ofLogs(Site site, List<String> streams) {
        Survey survey = new Survey(site);
        streams.forEach(survey::log);
        return survey.lines;
    }

    /** It leaves out the mark of a gap, which a restart adds to the windows that are open. */
    static String headOf(ResultLine.Window window) {
        String name = window.query().name().written();
        return line("result", name, window.start(), window.end(), window.isPartial() ? "partial" : "whole");
    }

    static List<List<Object>> decode(Bytes rows, int count) {
        List<Object> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
            values.add(ResultValues.read(in));
        }
        return IntStream.range(0, count)
                .mapToObj(row -> values.subList(row * values.size() / count, (row + 1) * values.size() / count))
                .toList();
    }

    /** A time after the stop depends on how long the restart took, so it is left out. */
    static String line(Object... values) {
        long stop = Site.timeAt(Story.STOP_SECOND);
        return Stream.of(values)
                .map(value -> value instanceof Long time && time > stop && time < stop + DAY_MS ? "later" : value)
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
    }

    private void definitions() {
        ask("SHOW CREATE ALL")
                .forEach(row -> add("definition", row.get(0).toString().replaceAll("\\s+", " ")));
    }

    private void access() {
        for (Token token : site.await(admin().tokens())) {
            add("token", token.name(), token.user(), token.roles(), token.hash(), token.createdAt(), token.revokedAt());
        }
        for (AuditEntry entry : site.await(admin().audit(0))) {
            add("audit", entry.number(), entry.time(), entry.user(), entry.action(), entry.subjects());
        }
    }

    private void table(String name) {
        TableVersion version = site.await(admin().table(name));
        int columns = version.table().schema().declaredColumns().size();
        int from = lines.size();
        version.table().forEachRowAt(version.time(), batch -> addRows("table " + name, batch, columns));
        lines.subList(from, lines.size()).sort(null);
    }

    private void log(String name) {
        StreamInfo stream = site.await(admin().stream(name));
        List<ColumnType> types = stream.schema().types();
        boolean[] wanted = new boolean[types.size()];
        Arrays.fill(wanted, true);
        RowsReader reader = new RowsReader(types);
        ColumnBatch batch = new ColumnBatch(types);
        for (LogPage page = site.await(admin().read(stream, 0));
                !page.batches().isEmpty();
                page = site.await(admin().read(stream, page.nextOffset()))) {
            for (LoggedRows logged : page.batches()) {
                reader.reset(logged.rows());
                while (reader.next(batch, wanted)) {
                    addRows(line("log", name, logged.firstOffset(), logged.acceptedAt()), batch, types.size());
                }
            }
        }
    }

    private void results() {
        Map<Boolean, List<String>> byKeepingRows = ask("SHOW QUERIES").stream()
                .collect(Collectors.partitioningBy(
                        row -> row.contains("latest"),
                        Collectors.mapping(row -> (String) row.get(0), Collectors.toList())));
        byKeepingRows.get(true).forEach(this::latest);
        List<Cursor> cursors = Stream.concat(byKeepingRows.get(false).stream(), Stream.of("dropped"))
                .map(name -> new Cursor(name, 0L))
                .toList();
        Map<String, List<ResultLine.Window>> windows = new TreeMap<>();
        for (ResultLine line : site.read(cursors)) {
            if (line instanceof ResultLine.Window window) {
                windows.computeIfAbsent(window.query().name().written(), name -> new ArrayList<>())
                        .add(window);
            } else if (line instanceof ResultLine.Stopped || line instanceof ResultLine.Failed) {
                add("failure", line);
            }
        }
        windows.values()
                .forEach(all -> all.forEach(window -> addRows(headOf(window), window.rows(), window.rowCount())));
        for (ResultLine line : site.await(admin().raised(names("ALARMS")))) {
            ResultLine.Raised raised = (ResultLine.Raised) line;
            addRows(
                    "raised " + raised.query().name().written(),
                    raised.keys().rows(),
                    raised.keys().rowCount());
        }
    }

    private void latest(String name) {
        ResultLine.Raised found =
                (ResultLine.Raised) site.await(admin().latest(name, new Lookup.Parts(0, Lookup.PARTS)))
                        .get(0);
        int from = lines.size();
        addRows("latest " + name, found.keys().rows(), found.keys().rowCount());
        lines.subList(from, lines.size()).sort(null);
    }

    private void addRows(String subject, ColumnBatch batch, int columns) {
        ByteWriter values = new ByteWriter();
        for (int row = 0; row < batch.rowCount(); row++) {
            for (int column = 0; column < columns; column++) {
                ResultValues.write(batch.column(column), row, values);
            }
        }
        addRows(subject, values.view(), batch.rowCount());
    }

    private void addRows(String subject, Bytes rows, int count) {
        decode(rows, count).forEach(row -> add(subject, row.toArray()));
    }

    private void add(String subject, Object... values) {
        lines.add(subject + ": " + line(values));
    }

    private List<String> names(String kind) {
        return ask("SHOW " + kind).stream().map(row -> (String) row.get(0)).toList();
    }

    private List<List<Object>> ask(String inquiry) {
        return site.sql(Site.ADMIN, inquiry).get(0).listing().rows();
    }

    private Session admin() {
        return site.as(Site.ADMIN);
    }
}
