package dev.millrace.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.syntax.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies one edit of {@link GeneratedRules} after another, and compares the cluster with empty ones that get its files or its export. */
class GeneratedRulesTest {
    private static final int EDITS = 12;
    private static final String REFUSED = "refused: ";

    private final Scene scene = emptyCluster();

    static IntStream seeds() {
        return IntStream.range(0, 30 * Integer.getInteger("fuzz.times", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aClusterIsWhatItsFilesSay(int seed) {
        Random random = new Random(seed);
        GeneratedRules rules = new GeneratedRules(random);
        assertThat(isApplied(rules.text())).isTrue();
        for (int applied = 0, tries = 0; applied < EDITS; tries++) {
            assertThat(tries).as("tries").isLessThan(10 * EDITS);
            GeneratedRules edited = rules.edited();
            if (isApplied(edited.text())) {
                rules = edited;
                applied++;
            }
            // Some edits come while a replacement has yet to take over.
            scene.world.runFor(random.nextBoolean() ? 0 : random.nextInt(3000));
        }

        String files = rules.text();
        assertThat(resultsOf(scene, files))
                .as(files)
                .isEqualTo(resultsOf(given("APPLY;\n" + files), files))
                .isEqualTo(resultsOf(given(export()), files));
    }

    private boolean isApplied(String files) {
        String before = export();
        String what = "from\n" + before + "\nto\n" + files + "\n";
        Map<String, Object> starts = starts();
        List<String> foretold = outcomeOf(scene, "APPLY PRUNE DRY RUN AFRESH *;\n" + files);
        assertThat(export()).as("after a dry run %s", what).isEqualTo(before);

        List<String> report = outcomeOf(scene, "APPLY PRUNE AFRESH *;\n" + files);
        assertThat(foretold).as("the dry run %s", what).isEqualTo(report);
        if (isRefusal(report)) {
            assertThat(export()).as("after a refusal %s", what).isEqualTo(before);
            return false;
        }
        starts.keySet().removeIf(name -> report.stream().anyMatch(line -> line.matches("\\w+ \\w+ " + name + "\\b.*")));
        assertThat(starts()).as("what goes on %s", what).containsAllEntriesOf(starts);
        assertThat(catalogOf(scene))
                .as("the catalog %s%s", what, report)
                .isEqualTo(catalogOf(given("APPLY;\n" + files)))
                .as("the replay of %s", export())
                .isEqualTo(catalogOf(given(export())));
        assertThat(outcomeOf(scene, "APPLY PRUNE;\n" + files))
                .as("once more %s", what)
                .isEmpty();
        assertThat(outcomeOf(scene, "APPLY PRUNE;\n" + export()))
                .as("applying %s", export())
                .isEmpty();
        return true;
    }

    private String export() {
        return scene.rows(0, "SHOW CREATE ALL").stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining());
    }

    /** But for replacements that have yet to take over. */
    private Map<String, Object> starts() {
        Map<String, Object> starts = new TreeMap<>();
        queriesOf(scene).stream()
                .filter(row -> row.get(8).equals(false))
                .forEach(row -> starts.put((String) row.get(0), row.get(6)));
        return starts;
    }

    private static Scene emptyCluster() {
        Scene empty = new Scene(1, "SELECT id FROM s");
        empty.sql(0, "DROP QUERY q; DROP STREAM s");
        return empty;
    }

    private static Scene given(String statements) {
        Scene empty = emptyCluster();
        assertThat(outcomeOf(empty, statements)).as(statements).noneMatch(line -> line.startsWith(REFUSED));
        return empty;
    }

    private static List<String> outcomeOf(Scene cluster, String request) {
        return cluster.await(cluster.node(0).sql(request, null).handle((results, refusal) -> {
            if (refusal != null) {
                return List.of(REFUSED + refusal.getMessage());
            }
            var report = results.get(0).listing();
            return report == null
                    ? List.of()
                    : report.rows().stream().map(RuleSet::lineOf).toList();
        }));
    }

    private static boolean isRefusal(List<String> outcome) {
        return outcome.stream().anyMatch(line -> line.startsWith(REFUSED));
    }

    private static List<List<Object>> queriesOf(Scene cluster) {
        return cluster.rows(0, "SHOW QUERIES").stream()
                .filter(row -> !row.get(0).toString().startsWith("#"))
                .toList();
    }

    private static List<String> catalogOf(Scene cluster) {
        List<String> facts = new ArrayList<>();
        for (List<Object> row : queriesOf(cluster)) {
            // A subquery's name depends on when its stream got each column.
            facts.add(row.subList(0, 6).toString().replaceAll("#subquery-\\w+", "#subquery") + " "
                    + cluster.rows(0, "DESCRIBE " + row.get(0)));
        }
        for (List<Object> row : cluster.rows(0, "SHOW STREAMS")) {
            facts.add(row.get(0) + " " + row.get(4) + " " + cluster.rows(0, "DESCRIBE " + row.get(0)));
        }
        cluster.rows(0, "SHOW SINKS").forEach(row -> facts.add(row.subList(0, 4) + " " + row.contains("paused")));
        return facts;
    }

    /** Of the same records, at the same place in the windows. Times differ between the clusters, and are left out. */
    private static Map<String, List<String>> resultsOf(Scene cluster, String files) {
        cluster.sql(0, "INSERT INTO sites VALUES (0, 3), (1, 9)");
        cluster.world.runFor(10_000);
        cluster.world.runFor(2_300 - send(cluster, "r", "") % 2_000);
        String records = IntStream.range(0, 10)
                .mapToObj(n -> "{\"k\": " + n % 4 + ", \"v\": " + n + "}\n")
                .collect(Collectors.joining());
        send(cluster, "r", records);
        send(cluster, "other", records.replace('7', '2'));
        cluster.world.runFor(15_000);
        Map<String, List<String>> results = new TreeMap<>();
        for (List<Object> row : queriesOf(cluster)) {
            if (!files.matches("(?s).*QUERY " + row.get(0) + " [^;]*DISTINCT ON.*")) {
                cluster.lines.clear();
                cluster.subscribe(0, (String) row.get(0));
                cluster.world.runFor(300);
                results.put(
                        (String) row.get(0),
                        cluster.windows().map(window -> valuesOf(window.rows())).toList());
            }
        }
        return results;
    }

    /** Any whole number that is larger than the records' is a time. */
    private static String valuesOf(Bytes rows) {
        List<String> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
            Object value = ResultValues.read(in);
            values.add(value instanceof Long number && number > 1000 ? "time" : String.valueOf(value));
        }
        return values.toString();
    }

    private static long send(Scene cluster, String stream, String records) {
        return cluster.await(
                        cluster.node(0).ingest(stream, RecordFormat.NDJSON, Bytes.of(records.getBytes(UTF_8)), null))
                .acceptedAt();
    }
}
