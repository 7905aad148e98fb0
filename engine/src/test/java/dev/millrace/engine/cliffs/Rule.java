package dev.millrace.engine.cliffs;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One way to write a rule, from {@code rules.txt}. */
public record Rule(String section, String spelling, String statement) {
    public static List<Rule> all() {
        List<Rule> rules = new ArrayList<>();
        String[] heading = {};
        for (String line : text().lines().toList()) {
            if (line.startsWith("== ")) {
                heading = line.substring(3).split(": ", 2);
            } else if (!line.isBlank() && !line.startsWith("#")) {
                rules.add(new Rule(heading[0], line, heading[1].replace("{}", line)));
            }
        }
        return rules;
    }

    /** The statement that creates the query for the site with this index. */
    public String create(int index) {
        return (statement.startsWith("ON ") ? "CREATE ALARM q " : "CREATE QUERY q AS ") + fill(statement, index);
    }

    /** Gives a text the constants of the site with this index. */
    public static String fill(String text, int index) {
        String site = Integer.toString(Readings.FIRST_SITE + index);
        return text.replace("{n}", site)
                .replace("{j}", site.substring(1, 3))
                .replace("{k}", site.substring(3))
                .replace("{d}", site.substring(4))
                .replace(
                        "{r}",
                        "0." + Integer.toString(10_000 + index * 7919 % 10_000).substring(1))
                .replace("{s}", Integer.toString(2 + index % 60));
    }

    @Override
    public String toString() {
        return section + ": " + spelling;
    }

    private static String text() {
        try (InputStream in = Objects.requireNonNull(Rule.class.getResourceAsStream("rules.txt"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
