package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Schema;
import dev.millrace.records.text.LineProtocol;
import dev.millrace.records.text.Precision;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.DiskArchive;
import dev.millrace.simulator.world.World;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the folders of real nodes that were killed in mid-window, which {@code simulator/keep-killed-data} made. Their
 * last results came after their last checkpoints, so today's code computes those again, and must not change them. If
 * this fails, apply a new rule only to the log that follows the upgrade; do not remake the folders.
 */
final class KilledDataTest {
    private static final List<String> LOGS = List.of("readings", "history", "points", "points_rejected", "imported");
    private static final String THROUGH = "through.";
    private static final long DOWN_MS = 3000;
    private static final long LONG_DOWN_MS = 20 * 60_000;

    private final Properties facts = new Properties();
    private Site site;

    static List<Path> versions() throws IOException {
        try (Stream<Path> entries = Files.list(Path.of("src/test/resources/killed"))) {
            return entries.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("versions")
    void whatWasToldStandsAndOpenWindowsClose(Path folder) throws IOException {
        start(folder, DOWN_MS);
        List<String> told = assertWhatWasToldStands(folder);

        assertKeysAreRemembered();
        assertTheStoppedQueryStaysStopped();
        send("history", new ProducerNumber("later", 0), "meter_id,kw,ts\n0,0,2007-01-12T00:00:00Z");
        site.runFor(fact("closed_at") - fact("killed_at"));
        List<String> open = new ArrayList<>(List.of("open_on_arrival", "open_on_the_clock", "open_on_the_data"));
        if (KeptDataTest.hasNewerFeatures(folder)) {
            open.add("open_backfilled");
            assertOwnersNoticesAndSinkGoOn(folder);
        }
        assertThat(windows(open.stream()).flatMap(window -> lines(Survey.headOf(window), window)))
                .containsExactlyElementsOf(Files.readAllLines(folder.resolve("open-windows.txt")));
        assertThat(resultsThroughTheCursors()).containsExactlyElementsOf(told.subList(logLines(told), told.size()));
        assertCursorsResume();
        assertRaisedKeysAreThoseThatWereTold();
    }

    /** As when a backup is taken between the stop and the start. */
    @ParameterizedTest
    @MethodSource("versions")
    void whatWasToldStandsAfterALongDowntime(Path folder) throws IOException {
        start(folder, LONG_DOWN_MS);
        assertWhatWasToldStands(folder);

        send("history", new ProducerNumber("later", 0), "meter_id,kw,ts\n0,0,2007-01-12T00:00:00Z");
        site.runFor(5000);
        assertCursorsResume();
        assertRaisedKeysAreThoseThatWereTold();
    }

    private List<String> assertWhatWasToldStands(Path folder) throws IOException {
        List<String> found = new ArrayList<>(Survey.ofLogs(site, LOGS));
        found.addAll(resultsThroughTheCursors());
        assertThat(found).containsExactlyElementsOf(Files.readAllLines(folder.resolve("told.txt")));
        return found;
    }

    private void assertOwnersNoticesAndSinkGoOn(Path folder) throws IOException {
        assertThat(site.sql(Site.ADMIN, "SHOW OWNERS LIKE 'north'")
                        .get(0)
                        .listing()
                        .rows())
                .map(row -> Survey.line(row.toArray()))
                .containsExactly("north ana 1 50");
        assertThat(Stream.of("counts", "ends")
                        .flatMap(name -> Survey.ofNotices(site, name, fact("noticed_at")).stream()))
                .isNotEmpty()
                .containsExactlyElementsOf(Files.readAllLines(folder.resolve("notices.txt")));
        assertThat(site.webhooks().postsTo(facts.getProperty("sink_url")).stream()
                        .flatMap(post -> post.elements().stream())
                        .filter(result -> result.containsKey("rows"))
                        .map(result -> result.get("window_end")))
                .isNotEmpty()
                .containsExactlyElementsOf(windows(Stream.of("day_ends"))
                        .map(ResultLine.Window::end)
                        .toList());
    }

    private void start(Path folder, long downMs) throws IOException {
        try (Reader in = Files.newBufferedReader(folder.resolve("facts.properties"))) {
            facts.load(in);
        }
        World world = new World(3);
        DiskArchive.read(folder.resolve("disks.zip"), world);
        site = Site.ofRealNodes(world, fact("killed_at") + downMs);
    }

    private static int logLines(List<String> told) {
        return (int) told.stream().filter(line -> line.startsWith("log ")).count();
    }

    private List<String> resultsThroughTheCursors() {
        return windows(cursors().keySet().stream())
                .filter(window -> window.end() <= fact(THROUGH + nameOf(window)))
                .flatMap(window -> lines(Survey.headOf(window) + (window.gap() ? " gap" : ""), window))
                .toList();
    }

    private void assertKeysAreRemembered() {
        Ack repeat = send("imported", new ProducerNumber("collector", 0), "k\n0");
        assertThat(List.of(repeat.duplicate(), repeat.firstOffset(), repeat.acceptedAt()))
                .containsExactly(true, 0L, fact("first_accepted_at"));

        Condition body = lineProtocolBody();
        List<String> points = Survey.ofLogs(site, List.of("points"));
        send("points", new ProducerNumber("line protocol", 0, body), "meter_id,kw\n1,4");
        assertThat(Survey.ofLogs(site, List.of("points")))
                .as("a line-protocol body is known again")
                .isEqualTo(points);

        Condition move = new Condition.Move("file", "8", "9");
        assertThat(send("imported", new ProducerNumber("connector", 0, move), "k\n3")
                        .firstOffset())
                .isEqualTo(3);
        assertThatThrownBy(() -> site.as("gone")).hasMessageContaining("revoked");
    }

    /** Release 0.1.0 knew whole bodies, and later ones know each point. */
    private Condition lineProtocolBody() {
        String point = facts.getProperty("point");
        if (point == null) {
            return new Condition.Unseen(fact("body_high"), fact("body_low"));
        }
        Name stream = Name.unquoted("points");
        Map<String, LineProtocol.Target> targets =
                Map.of("points", new LineProtocol.Target(stream, new Schema(List.of(), true)));
        Bytes body = Bytes.of(point.getBytes(StandardCharsets.UTF_8));
        LineProtocol.Delivery delivery =
                new LineProtocol.Delivery(body, Precision.MILLISECONDS, "", new UUID(0, 0), false);
        return LineProtocol.sort(delivery, targets, 0).rows().get(stream).condition();
    }

    private void assertTheStoppedQueryStaysStopped() {
        send("flood", new ProducerNumber("flood", 0), "k\n1");
        assertThat(site.read(List.of(new Cursor("stopped", 0L))))
                .filteredOn(line -> !(line instanceof ResultLine.Progress))
                .singleElement()
                .isInstanceOfSatisfying(
                        ResultLine.Stopped.class,
                        stop -> assertThat(stop.message()).contains(facts.getProperty("stop")));
        assertThat(site.await(site.as(Site.ADMIN).status()).problems())
                .anyMatch(problem ->
                        problem.contains("Query stopped stopped") && problem.contains(facts.getProperty("stop")));
    }

    private void assertCursorsResume() {
        List<String> later = windows(cursors().keySet().stream())
                .filter(window -> window.end() > fact(THROUGH + nameOf(window)))
                .map(Survey::headOf)
                .toList();
        assertThat(later).isNotEmpty();
        assertThat(windows(List.copyOf(cursors().values())).map(Survey::headOf)).containsExactlyElementsOf(later);
    }

    /** A replay that changed an alarm's state, and told nobody, would leave its subscribers with the old one for good. */
    private void assertRaisedKeysAreThoseThatWereTold() {
        List<String> alarms = site.sql(Site.ADMIN, "SHOW ALARMS").get(0).listing().rows().stream()
                .map(row -> (String) row.get(0))
                .toList();
        Map<String, List<Object>> told = new HashMap<>();
        windows(alarms.stream()).forEach(window -> {
            for (List<Object> change : Survey.decode(window.rows(), window.rowCount())) {
                String key = nameOf(window) + " " + change.get(0);
                boolean raises = change.get(1).equals("raised");
                assertThat(raises ? told.put(key, change) : told.remove(key))
                        .as("what %s was before %s", key, change)
                        .matches(before -> raises == (before == null));
            }
        });
        Map<String, List<Object>> raisedNow = new HashMap<>();
        for (ResultLine line : site.await(site.as(Site.ADMIN).raised(alarms))) {
            ResultLine.Raised raised = (ResultLine.Raised) line;
            Survey.decode(raised.keys().rows(), raised.keys().rowCount())
                    .forEach(row -> raisedNow.put(raised.query().name().written() + " " + row.get(0), row));
        }
        assertThat(raisedNow).isNotEmpty().isEqualTo(told);
    }

    /** Where the last subscriber of each query had got to. */
    private Map<String, Cursor> cursors() {
        Map<String, Cursor> cursors = new TreeMap<>();
        for (String key : facts.stringPropertyNames()) {
            if (key.startsWith(THROUGH)) {
                String name = key.substring(THROUGH.length());
                cursors.put(name, new Cursor(name, fact(key)));
            }
        }
        return cursors;
    }

    private Stream<ResultLine.Window> windows(Stream<String> names) {
        return windows(names.map(name -> new Cursor(name, 0L)).toList());
    }

    private Stream<ResultLine.Window> windows(List<Cursor> cursors) {
        List<ResultLine> lines = site.read(cursors);
        assertThat(lines).noneMatch(line -> line instanceof ResultLine.Stopped || line instanceof ResultLine.Failed);
        return lines.stream()
                .filter(ResultLine.Window.class::isInstance)
                .map(ResultLine.Window.class::cast)
                .sorted(Comparator.comparing(KilledDataTest::nameOf));
    }

    private static Stream<String> lines(String head, ResultLine.Window window) {
        return Survey.decode(window.rows(), window.rowCount()).stream()
                .map(row -> head + ": " + Survey.line(row.toArray()));
    }

    private static String nameOf(ResultLine.Window window) {
        return window.query().name().written();
    }

    private Ack send(String stream, ProducerNumber number, String csv) {
        Bytes body = Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
        return site.await(site.as(Site.ADMIN).ingest(stream, RecordFormat.CSV, body, number));
    }

    private long fact(String name) {
        return Long.parseLong(facts.getProperty(name));
    }
}
