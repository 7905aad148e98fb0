package dev.millrace.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Files of rules, as a team might edit them. Each query gives k and v, so any can read an earlier one. Some edits are mistakes. */
final class GeneratedRules {
    private static final int QUERIES = 5;

    private final Random random;
    private final Map<String, String> byName = new TreeMap<>();
    private int addedColumns;
    private int retentionDays = 1;

    GeneratedRules(Random random) {
        this.random = random;
        byName.put("sites", "CREATE TABLE sites (k INT PRIMARY KEY, most DOUBLE)");
        byName.put("other", "CREATE STREAM other (k INT, v DOUBLE)");
        writeStream();
    }

    GeneratedRules edited() {
        GeneratedRules next = new GeneratedRules(random);
        next.byName.putAll(byName);
        next.addedColumns = addedColumns;
        next.retentionDays = retentionDays;
        for (int edits = 1 + random.nextInt(4); edits > 0; edits--) {
            next.edit();
        }
        return next;
    }

    /** In another order each time. */
    String text() {
        List<String> statements = new ArrayList<>(byName.values());
        Collections.shuffle(statements, random);
        return String.join(";\n", statements);
    }

    private void edit() {
        int number = random.nextInt(QUERIES);
        switch (random.nextInt(12)) {
            case 0 -> byName.remove(oneOf("q", "a") + number);
            case 1, 2 -> {
                addedColumns += random.nextInt(2);
                retentionDays += random.nextInt(2);
                writeStream();
            }
            case 3 -> byName.put("hook", sink());
            case 4, 5 -> byName.put("a" + number, alarm(number));
            case 6, 7 ->
                byName.computeIfPresent(
                        oneOf(byName.keySet().toArray(String[]::new)),
                        (name, text) -> text.replaceFirst("> \\d", "> " + random.nextInt(9)));
            default -> byName.put("q" + number, query(number));
        }
    }

    private void writeStream() {
        StringBuilder columns = new StringBuilder("k INT, v DOUBLE");
        StringBuilder later = new StringBuilder();
        int inCreate = random.nextBoolean() ? addedColumns : random.nextInt(addedColumns + 1);
        for (int column = 0; column < addedColumns; column++) {
            if (column < inCreate) {
                columns.append(", c" + column + " INT");
            } else {
                later.append(";\nALTER STREAM r ADD COLUMN c" + column + " INT");
            }
        }
        byName.put("r", "CREATE STREAM r (" + columns + ") WITH (retention = '" + retentionDays + " days')" + later);
    }

    private String query(int number) {
        String select = oneOf(
                "k, v FROM @ WHERE v > #",
                "* FROM @ WHERE v > #",
                "v, k, v + # AS w FROM @",
                "k, v FROM (SELECT * FROM @ WHERE v > #)",
                "k, v FROM @ JOIN sites USING (k) WHERE most > #",
                "DISTINCT ON (k) * FROM @ WHERE v > # ORDER BY k, accepted_at DESC",
                "k, SUM(v) AS v FROM " + window() + " WHERE v > # GROUP BY window_end, k",
                "k, MAX(v) AS v, COUNT(*) AS n FROM " + window() + " GROUP BY window_end, k HAVING MAX(v) > #",
                "* FROM (SELECT k, MIN(v) AS v FROM " + window() + " GROUP BY window_end, k) WHERE v > #");
        return "CREATE QUERY q" + number + retention() + " AS SELECT " + filledIn(select, number);
    }

    private String alarm(int number) {
        String below = earlier("a", number, "");
        String rule = oneOf(
                "@ PER k RAISE WHEN v > #",
                "@ PER k WHERE k <> 1 RAISE WHEN v > # REPORT v",
                "(SELECT * FROM @) PER k RAISE WHEN v > # CLEAR WHEN v < 1",
                window() + " PER k RAISE WHEN SUM(v) > #",
                below.isEmpty() ? "@ PER k RAISE WHEN v < #" : "RAISED(" + below + ") PER k RAISE WHEN COUNT(*) >= 1");
        return "CREATE ALARM a" + number + retention() + " ON " + filledIn(rule, QUERIES);
    }

    private String sink() {
        return "CREATE SINK hook FROM " + earlier(oneOf("q", "a"), QUERIES, "q0")
                + " WITH (connector = 'http', url = 'http://hooks/', format = 'json');\nALTER SINK hook "
                + oneOf("PAUSE", "RESUME");
    }

    private String filledIn(String template, int number) {
        String stream = oneOf("r", "r", "other");
        return template.replace("@", random.nextBoolean() ? stream : earlier("q", number, stream))
                .replace("#", Integer.toString(random.nextInt(9)));
    }

    private String earlier(String kind, int number, String otherwise) {
        String[] names = byName.keySet().stream()
                .filter(name -> name.startsWith(kind) && name.compareTo(kind + number) < 0)
                .toArray(String[]::new);
        return names.length == 0 ? otherwise : oneOf(names);
    }

    private String window() {
        return oneOf(
                "TUMBLE(@, accepted_at, INTERVAL '1' SECOND)",
                "TUMBLE(@, accepted_at, INTERVAL '2' SECOND)",
                "HOP(@, accepted_at, INTERVAL '1' SECOND, INTERVAL '2' SECOND)");
    }

    private String retention() {
        return random.nextInt(8) == 0 ? " WITH (retention = '3 days')" : "";
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
