package dev.millrace.bench.measure;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Divides the nodes' cores among causes, from what their threads used and what their tasks account for. */
public final class CoresByCause {
    /** Any other that a node names comes after these. */
    private static final List<String> ORDER = List.of(
            "requests",
            "batches",
            "ticks",
            "folding",
            "windows",
            "delivery",
            "tables",
            "statements",
            "peers",
            "wake_ups",
            "compilers",
            "collector",
            "other");

    private CoresByCause() {}

    /**
     * Empty if no node gives its threads' CPU time.
     *
     * @param growths each node's
     * @param total what the causes must add up to, or 0 to take the nodes' word
     */
    public static Map<String, Double> of(List<Scrape> growths, double total) {
        Map<String, Double> cores = new LinkedHashMap<>();
        ORDER.forEach(cause -> cores.put(cause, 0.0));
        growths.forEach(node -> add(node, cores));
        double sum = sumOf(cores);
        if (sum == 0) {
            return Map.of();
        }
        double scale = total > 0 ? total / sum : 1;
        // Rounding the running sum keeps the rounded figures' own sum exact.
        double soFar = 0;
        for (Map.Entry<String, Double> cause : cores.entrySet()) {
            long before = Math.round(soFar * 1000);
            soFar += cause.getValue() * scale;
            cause.setValue((Math.round(soFar * 1000) - before) / 1000.0);
        }
        return cores;
    }

    public static double sumOf(Map<String, Double> cores) {
        return cores.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    private static void add(Scrape node, Map<String, Double> cores) {
        Map<String, Double> inThreads = new HashMap<>();
        Map<String, Double> inTasks = new HashMap<>();
        node.forEach(Scrape.THREAD_CPU, (series, seconds) -> inThreads.put(series.label("threads"), seconds));
        node.forEach(
                Scrape.TASK_CPU, (series, seconds) -> inTasks.merge(series.label("threads"), seconds, Double::sum));
        node.forEach(Scrape.TASK_CPU, (series, seconds) -> {
            // A sample can make tasks seem to have used more than their threads did.
            double all = inTasks.getOrDefault(series.label("threads"), 0.0);
            double most = inThreads.getOrDefault(series.label("threads"), 0.0);
            double used = all > most ? seconds * most / all : seconds;
            cores.merge(series.label("cause"), used / node.seconds(), Double::sum);
        });
        inThreads.forEach((threads, seconds) -> cores.merge(
                causeOutsideTasks(threads),
                Math.max(0, seconds - inTasks.getOrDefault(threads, 0.0)) / node.seconds(),
                Double::sum));
    }

    private static String causeOutsideTasks(String threads) {
        return switch (threads) {
            case "http" -> "requests";
            case "loop", "bulk" -> "peers";
            case "cpu", "background", "disk" -> "wake_ups";
            case "compiler" -> "compilers";
            case "collector" -> "collector";
            default -> "other";
        };
    }
}
