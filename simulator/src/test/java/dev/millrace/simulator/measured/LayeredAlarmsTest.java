package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A rule is drawn, and written in each of its forms. Each form that is taken gives the changes of the plain one, which is the reference. */
final class LayeredAlarmsTest {
    private static final int RULES = 12;
    private static final int KEYS = 4;
    private static final Pattern CHANGE = Pattern.compile("(\\d+ )?(raised|cleared) \\d+");

    private static final List<String> AGGREGATES = List.of(
            "COUNT(*)",
            "COUNT(*)",
            "COUNT(v) FILTER (WHERE v > 5)",
            "COUNT(DISTINCT v)",
            "2 * COUNT(*) - 1",
            "LN(COUNT(*) + 1)",
            "COALESCE(SUM(v), 0)",
            "COALESCE(MAX(v), 3) / 2.0",
            "CASE WHEN COUNT(*) > 1 THEN MAX(v) ELSE 0 END",
            "SUM(v)",
            "AVG(v)",
            "MIN(v) FILTER (WHERE v < 2)",
            "MAX(NULLIF(v, 0))",
            "SUM(CASE WHEN v > 5 THEN 1 END)",
            "SUM(v) FILTER (WHERE v > 5) / 4.0");

    /** The ones that can always be taken, then the others. {@code Q} is a query of the aggregates, and {@code R} the rule over its columns. */
    private static final List<String> EXACT_FORMS = List.of(
            "(Q) PER k R",
            "named PER k R",
            "(SELECT y, k, x + 0 AS x FROM named WHERE k < 9) PER k R",
            "(SELECT k, x, y FROM named WHERE k < 2 UNION ALL SELECT k, x, y FROM named WHERE k >= 2) PER k R",
            "named LEFT JOIN (SELECT k FROM named WHERE k < 2) USING (window_end, k) PER k R",
            "(SELECT k, x, y, LAG(x) OVER (PARTITION BY k ORDER BY window_end) AS was FROM named) PER k R");

    private static final String JOIN_FORM =
            "(SELECT k, x FROM named) JOIN (SELECT k, y FROM named) USING (window_end, k) PER k R";

    private final Desk desk = new Desk(Shape.ofNodes(1), """
            CREATE STREAM s (ts TIMESTAMP, k INT, v INT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
            CREATE TABLE meters (k INT PRIMARY KEY, live BOOLEAN, hi INT);
            INSERT INTO meters VALUES (0, TRUE, 4), (1, TRUE, 4), (2, TRUE, 4), (3, TRUE, 4)""");

    /** By the name of each layered alarm, that of its plain form. */
    private final Map<String, String> plainForms = new LinkedHashMap<>();

    private final Map<String, String> texts = new TreeMap<>();
    private String lastRefusal = "";

    /** It has {@code x} and {@code y} for its two aggregates. */
    private record Rule(String window, String x, String y, String conditions) {
        static Rule draw(Random random) {
            String raise = test("x", random)
                    + (random.nextInt(3) > 0 ? "" : pick(random, " AND ", " OR ") + test("y", random));
            String clear = random.nextInt(3) > 0 ? "" : " CLEAR WHEN " + test("x", random) + hold(random);
            String x = AGGREGATES.get(random.nextInt(AGGREGATES.size()));
            List<String> others =
                    AGGREGATES.stream().filter(other -> !other.equals(x)).toList();
            return new Rule(
                    pick(
                            random,
                            "TUMBLE(s, ts, INTERVAL '1' SECOND)",
                            "HOP(s, ts, INTERVAL '1' SECOND, INTERVAL '2' SECOND)"),
                    x,
                    others.get(random.nextInt(others.size())),
                    "RAISE WHEN " + raise + hold(random) + clear + " REPORT x AS r");
        }

        private static String test(String value, Random random) {
            return value + pick(random, " = 0", " < 2", " >= 3", " > 0", " >= 1", " <= 1", " IS NULL");
        }

        private static String hold(Random random) {
            return pick(random, "", "", " FOR 2 SECONDS");
        }

        String onWindow() {
            return conditions.replace("x", "(" + x + ")").replace("y", "(" + y + ")");
        }

        String query(String joins, boolean hasKey) {
            return "SELECT %s%s AS x, %s AS y FROM %s %s GROUP BY window_end%s"
                    .formatted(hasKey ? "k, " : "", x, y, window, joins, hasKey ? ", k" : "");
        }
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 3 * Integer.getInteger("fuzz.times", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneOverResultsGivesTheChangesOfTheSameRuleOnTheWindow(int seed) {
        Random random = new Random(seed * 7919L);
        Set<String> neverRaise = new TreeSet<>();
        for (int number = 0; number < RULES; number++) {
            Rule rule = Rule.draw(random);
            String query = rule.query("", true);
            desk.sql("CREATE QUERY q" + number + " AS " + query);
            String plain = create(rule.window + " PER k " + rule.onWindow());
            for (String form : EXACT_FORMS) {
                String text = written(form, rule, "q" + number, query);
                String layered = create(text);
                if (layered.isEmpty() && !plain.isEmpty() && !form.contains("LEFT JOIN")) {
                    // On a window, that is taken as it is written.
                    assertThat(lastRefusal).as(text).contains("could never raise");
                    neverRaise.add(plain);
                }
                pair(layered, plain);
            }
            pair(create(written(JOIN_FORM, rule, "q" + number, query)), plain);
            // With no key they watch from their first whole window, so they are created in one second.
            desk.world.runFor(1100 - desk.now() % 1000);
            pair(
                    create("(" + rule.query("", false) + ") " + rule.conditions),
                    create(rule.window + " " + rule.onWindow()));
        }
        feed(random, false);
        assertAllAgree(RULES * 3);
        neverRaise.forEach(
                name -> assertThat(changesOf(name)).as(texts.get(name)).isEmpty());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneWhoseTableIsJoinedUnderItDoesSoToo(int seed) {
        Random random = new Random(seed * 104_729L);
        String join = "JOIN meters USING (k)";
        for (int number = 0; number < 2 * RULES; number++) {
            Rule rule = Rule.draw(random);
            String plain = create(rule.window + " " + join + " PER k WHERE live " + rule.onWindow());
            String joined = "(" + rule.query(join + " WHERE live", true) + ") ";
            pair(create(joined + join + " PER k WHERE live " + rule.conditions), plain);
            for (String form : List.of(joined, joined + join)) {
                String layered = create(form + " PER k " + rule.conditions);
                // Its empty windows clear a key that is taken out, a little later than the table does.
                pair(layered.isEmpty() ? "" : layered + "~", plain);
            }

            String hold = " PER k WHERE live RAISE WHEN v %s hi FOR %d SECONDS"
                    .formatted(pick(random, ">", "<"), 1 + random.nextInt(3));
            String lag = "SELECT ts, k, v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS was";
            String outside = create("(" + lag + " FROM s) " + join + hold);
            assertThat(outside).isNotEmpty();
            for (String rows : List.of(
                    lag + ", live, hi FROM s " + join,
                    "SELECT DISTINCT ts, k, v, live, hi FROM s " + join,
                    "SELECT ts, k, v, live, hi FROM (" + lag + " FROM s) " + join)) {
                pair(create("(" + rows + ")" + hold), outside);
            }
        }
        feed(random, true);
        assertAllAgree(RULES / 2);
    }

    /** What could never clear is refused, and nothing else is. */
    @ParameterizedTest
    @MethodSource("seeds")
    void justThoseThatCouldNeverClearAreRefused(int seed) {
        Random random = new Random(seed * 15_485_863L);
        Map<String, Boolean> areTaken = new LinkedHashMap<>();
        for (int number = 0; number < 3 * RULES; number++) {
            String filter = pick(random, "v < 3", "v > 6", "v NOT BETWEEN 3 AND 6", "v IN (1, 8)", "v <> 0");
            String value = pick(
                            random,
                            "MIN(v) FILTER (WHERE @)",
                            "MAX(CASE WHEN @ THEN v END)",
                            "SUM(CASE WHEN @ THEN 2 END)",
                            "COUNT(*) FILTER (WHERE @)",
                            "COALESCE(MAX(v) FILTER (WHERE @), 5)",
                            "AVG(v) FILTER (WHERE @) * -2 + 9")
                    .replace("@", filter);
            String raise = value + pick(random, " < 3", " > 6", " >= 1", " <> 0", " NOT BETWEEN 3 AND 6");
            String alarm = "TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN " + raise;
            areTaken.put(
                    create("TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN NOT (" + raise + ") CLEAR WHEN FALSE"),
                    !create(alarm).isEmpty());
        }
        desk.world.runFor(4000);
        for (int first = -2; first < 12; first++) {
            for (int second = first; second < 12; second++) {
                desk.world.runFor(1100 - desk.now() % 1000);
                desk.send(
                        null,
                        row(0, 0, first).repeat(3)
                                + row(1, 0, second)
                                + row(0, 1, first)
                                + row(1, 1, second).repeat(3)
                                + row(0, 2, first)
                                + row(1, 2, second));
            }
        }
        desk.world.runFor(4000);
        // Each of these alarms raises in the windows that would clear the one that it stands for.
        areTaken.forEach((name, isTaken) ->
                assertThat(!changesOf(name).isEmpty()).as(texts.get(name)).isEqualTo(isTaken));
        assertThat(areTaken.values()).contains(true, false);
    }

    private static String written(String form, Rule rule, String name, String query) {
        return form.replace(" R", " " + rule.conditions).replace("named", name).replace("(Q)", "(" + query + ")");
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Gives its name, which is empty if it is refused. */
    private String create(String definition) {
        String name = "a" + texts.size();
        try {
            desk.sql("CREATE ALARM " + name + " ON " + definition);
            texts.put(name, definition);
            return name;
        } catch (CompletionException refusal) {
            assertThat(refusal).hasCauseInstanceOf(MillraceException.class);
            assertThat(refusal.getMessage()).as(definition).containsPattern("could n|would stay raised");
            lastRefusal = String.valueOf(refusal.getMessage());
            return "";
        }
    }

    private void pair(String layered, String plain) {
        if (!layered.isEmpty()) {
            assertThat(plain).as("the plain form of %s", texts.get(layered)).isNotEmpty();
            plainForms.put(layered, plain);
        }
    }

    /** Nothing comes at first. Then each key has bursts and quiet spells, and at last all are dead. */
    private void feed(Random random, boolean changesTable) {
        desk.world.runFor(8000);
        int[] rates = new int[KEYS];
        for (int second = 0; second < 40; second++) {
            desk.world.runFor(1100 - desk.now() % 1000);
            StringBuilder rows = new StringBuilder();
            for (int key = 0; key < KEYS; key++) {
                rates[key] = random.nextInt(3) > 0 ? rates[key] : Math.max(0, random.nextInt(6) - 1);
                for (int row = 0; row < rates[key]; row++) {
                    rows.append(row(row, key, random.nextInt(10)));
                }
            }
            if (!rows.isEmpty()) {
                desk.send(null, rows.toString());
            }
            if (changesTable && second % 5 == 4) {
                desk.world.runFor(400);
                desk.sql(
                        second == 19
                                ? "UPDATE meters SET live = FALSE WHERE k = 0"
                                : second == 29
                                        ? "DELETE FROM meters WHERE k = 1"
                                        : "UPDATE meters SET hi = " + random.nextInt(10) + " WHERE k IN (0, 1, 2, 3)");
            }
        }
        desk.world.runFor(10_000);
    }

    private String row(int laterMs, int key, int value) {
        return "{\"ts\":%d,\"k\":%d,\"v\":%d}\n".formatted(desk.now() + laterMs, key, value);
    }

    private void assertAllAgree(int leastCompared) {
        List<String> faults = new ArrayList<>();
        Map<String, List<String>> changes = new TreeMap<>();
        int compared = 0;
        for (Map.Entry<String, String> forms : plainForms.entrySet()) {
            String name = forms.getKey().replace("~", "");
            List<String> right = changes.computeIfAbsent(forms.getValue(), this::changesOf);
            List<String> given = changesOf(name);
            if (forms.getKey().endsWith("~")) {
                right = endsOfRetired(right);
                given = endsOfRetired(given);
            }
            compared += right.isEmpty() ? 0 : 1;
            if (!given.equals(right)) {
                faults.add(
                        texts.get(name) + " gives " + given + " for " + right + " of " + texts.get(forms.getValue()));
            }
        }
        assertThat(faults.stream().limit(2))
                .as("%d forms differ", faults.size())
                .isEmpty();
        assertThat(compared).isGreaterThan(leastCompared);
    }

    /** Of the keys that the table takes out, it keeps only whether they end raised. */
    private static List<String> endsOfRetired(List<String> changes) {
        List<String> kept = new ArrayList<>(changes);
        kept.removeIf(change -> change.matches("[01] .*"));
        for (String key : List.of("0 ", "1 ")) {
            long count =
                    changes.stream().filter(change -> change.startsWith(key)).count();
            if (count % 2 == 1) {
                kept.add(key + "stays raised");
            }
        }
        return kept;
    }

    /** Each one's key, kind and time, in order of key. */
    private List<String> changesOf(String alarm) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(alarm, 0L))).stream()
                .flatMap(window -> CHANGE.matcher(Desk.shown(window)).results())
                .map(MatchResult::group)
                .sorted()
                .toList();
    }
}
