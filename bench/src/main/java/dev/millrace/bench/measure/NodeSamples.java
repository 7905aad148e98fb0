package dev.millrace.bench.measure;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.bench.LoadClock;
import dev.millrace.bench.workload.Load;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The cluster's own status, as it went through a run. Safe for any number of threads. */
public final class NodeSamples {
    /** A reply to {@code GET /v1/status}, and when it came, counted from the start of the load. */
    public record Sample(long atMs, JsonNode status) {}

    /** As often as nodes report. */
    private static final long EVERY_MS = 250;

    private static final ObjectMapper JSON = new ObjectMapper();

    private final List<Sample> samples = new ArrayList<>();

    public static NodeSamples of(List<Sample> taken) {
        NodeSamples restored = new NodeSamples();
        restored.samples.addAll(taken);
        return restored;
    }

    /** Returns at the load's end. */
    public void collect(Supplier<String> status, Load load, LoadClock clock) throws InterruptedException {
        while (clock.nowMs() < load.durationMs()) {
            add(parse(status.get()), clock.nowMs());
            Thread.sleep(EVERY_MS);
        }
    }

    public synchronized List<Sample> all() {
        return List.copyOf(samples);
    }

    /** One line for each entry of a list in the status, such as each node's {@code backlog_ms} by its address. */
    public List<Plot.Line> lines(String list, String nameField, String valueField) {
        Map<String, Plot.Line> lines = new LinkedHashMap<>();
        for (Sample sample : all()) {
            for (JsonNode entry : sample.status().path(list)) {
                lines.computeIfAbsent(entry.path(nameField).asText(), Plot.Line::new)
                        .add(sample.atMs(), entry.path(valueField).asDouble());
            }
        }
        return List.copyOf(lines.values());
    }

    /** For each step, the share of its work that nodes had sent on to others by the last sample. */
    public synchronized Map<String, Double> routedShares() {
        Map<String, Double> routed = new TreeMap<>();
        Map<String, Double> total = new TreeMap<>();
        List<JsonNode> stepsByNode = samples.isEmpty()
                ? List.of()
                : samples.get(samples.size() - 1).status().findValues("steps");
        for (JsonNode steps : stepsByNode) {
            for (JsonNode step : steps) {
                double sent = step.path("routed_on").asDouble();
                routed.merge(step.path("step").asText(), sent, Double::sum);
                total.merge(
                        step.path("step").asText(), sent + step.path("ran_here").asDouble(), Double::sum);
            }
        }
        routed.values().removeIf(sent -> sent == 0);
        routed.replaceAll((step, sent) -> Math.round(1000 * sent / total.getOrDefault(step, sent)) / 1000.0);
        return routed;
    }

    private synchronized void add(JsonNode status, long atMs) {
        samples.add(new Sample(atMs, status));
    }

    private static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
