package dev.millrace.bench.measure;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What each node used between the first status and the last, by its own account, so it works across machines. A status
 * holds reports up to half a second old, which matters only over a short span.
 */
public final class FleetMeter {
    public record Spread(double mean, double most) {}

    /**
     * What one node of a group used.
     *
     * @param messagesPerSecond sent to other nodes
     * @param peers the nodes that it had lately heard from, at the end
     */
    public record Usage(int nodes, Spread cores, Spread messagesPerSecond, Spread peers) {}

    private record NodeUsage(double cores, double messagesPerSecond, double peers) {}

    private JsonNode first = MissingNode.getInstance();
    private JsonNode last = MissingNode.getInstance();

    /** Takes a reply to {@code GET /v1/status}. */
    public synchronized void sample(String statusJson) {
        try {
            last = new ObjectMapper().readTree(statusJson);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
        first = first.isMissingNode() ? last : first;
    }

    /**
     * For {@code all} nodes, each role, the {@code plain} nodes that have none, and those that {@code folded} records.
     * A node that was down at either end, or whose counters fell in a restart, is left out.
     */
    public synchronized Map<String, Usage> usage() {
        double seconds = growth(first, last, "time") / 1000;
        Map<String, JsonNode> earlier = new HashMap<>();
        first.path("nodes").forEach(node -> earlier.put(node.path("address").asText(), node));
        Map<String, List<NodeUsage>> groups = new TreeMap<>();
        for (JsonNode after : last.path("nodes")) {
            JsonNode before = earlier.getOrDefault(after.path("address").asText(), MissingNode.getInstance());
            if (seconds > 0 && isUp(before) && isUp(after) && growth(before, after, "cpu_ms") >= 0) {
                NodeUsage use = new NodeUsage(
                        growth(before, after, "cpu_ms") / 1000 / seconds,
                        growth(before, after, "messages_sent") / seconds,
                        after.path("peers").asDouble());
                groupsOf(before, after)
                        .forEach(group -> groups.computeIfAbsent(group, unused -> new ArrayList<>())
                                .add(use));
            }
        }
        Map<String, Usage> usage = new TreeMap<>();
        groups.forEach((group, nodes) -> usage.put(
                group,
                new Usage(
                        nodes.size(),
                        spread(nodes, NodeUsage::cores),
                        spread(nodes, NodeUsage::messagesPerSecond),
                        spread(nodes, NodeUsage::peers))));
        return usage;
    }

    private static List<String> groupsOf(JsonNode before, JsonNode after) {
        List<String> groups = new ArrayList<>(List.of("all"));
        after.path("roles").forEach(role -> groups.add(role.asText()));
        if (after.path("roles").isEmpty()) {
            groups.add("plain");
        }
        if (recordsFolded(after) > recordsFolded(before)) {
            groups.add("folded");
        }
        return groups;
    }

    private static long recordsFolded(JsonNode node) {
        long records = 0;
        for (JsonNode step : node.path("steps")) {
            if (step.path("step").asText().equals("fold")) {
                records += step.path("ran_here").asLong()
                        + step.path("ran_for_others").asLong();
            }
        }
        return records;
    }

    private static boolean isUp(JsonNode node) {
        return List.of("up", "starting").contains(node.path("state").asText());
    }

    private static double growth(JsonNode before, JsonNode after, String counter) {
        return after.path(counter).asDouble() - before.path(counter).asDouble();
    }

    private static Spread spread(List<NodeUsage> nodes, ToDoubleFunction<NodeUsage> figure) {
        DoubleSummaryStatistics all = nodes.stream().mapToDouble(figure).summaryStatistics();
        return new Spread(Math.round(all.getAverage() * 1000) / 1000.0, Math.round(all.getMax() * 1000) / 1000.0);
    }
}
