package dev.millrace.bench.measure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The counters on one node's {@code /metrics} that tell where its time goes, or how much they grew.
 *
 * @param seconds when they were read, from any origin, or for how long they grew
 */
public record Scrape(double seconds, Map<Series, Double> values) {
    static final String THREAD_CPU = "millrace_thread_cpu_seconds_total";
    static final String TASK_CPU = "millrace_task_cpu_seconds_total";
    static final String STAGE_AGE = "millrace_stage_age_seconds_bucket";

    private static final List<String> WANTED = List.of(THREAD_CPU, TASK_CPU, STAGE_AGE);
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

    public record Series(String name, Map<String, String> labels) {
        String label(String label) {
            return labels.getOrDefault(label, "");
        }
    }

    /** Takes a page in Prometheus's text format. */
    public static Scrape parse(double seconds, String page) {
        Map<Series, Double> values = new HashMap<>();
        page.lines().forEach(line -> {
            String name = line.substring(0, Math.max(0, line.indexOf('{')));
            if (WANTED.contains(name)) {
                Map<String, String> labels = new HashMap<>();
                for (Matcher label = LABEL.matcher(line); label.find(); ) {
                    labels.put(label.group(1), label.group(2));
                }
                values.put(new Series(name, labels), Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)));
            }
        });
        return new Scrape(seconds, values);
    }

    /** Empty if any counter fell, as in a restart. */
    public Optional<Scrape> growthSince(Scrape earlier) {
        Map<Series, Double> growth = new HashMap<>(values);
        earlier.values.forEach((series, value) -> growth.merge(series, -value, Double::sum));
        return growth.values().stream().anyMatch(value -> value < 0)
                ? Optional.empty()
                : Optional.of(new Scrape(seconds - earlier.seconds, growth));
    }

    void forEach(String name, BiConsumer<Series, Double> action) {
        values.forEach((series, value) -> {
            if (series.name().equals(name)) {
                action.accept(series, value);
            }
        });
    }
}
