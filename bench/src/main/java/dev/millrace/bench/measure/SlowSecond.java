package dev.millrace.bench.measure;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one second of the load waited for: the slowest work of each kind on any node.
 *
 * @param second counted from the start of the load
 * @param waits by kind, as {@code GET /v1/slowest} names them. All shards are the one kind {@code shard}
 */
public record SlowSecond(long second, Map<String, Wait> waits) {
    private static final String SHARD = "shard";

    /** Work of these kinds is timed from the end of the second that it belongs to. */
    private static final List<String> AFTER_THE_END = List.of("folded", SHARD, "written");

    public record Hop(String name, long ms, @Nullable String peer) {}

    public record Wait(String node, String kind, long ms, List<Hop> hops) {
        /** As in {@code batch 95 on a:7400 (packed 9, copied 80 by b:7400)}. */
        public String describe() {
            String trail = hops.stream()
                    .map(hop -> hop.name() + " " + hop.ms() + (hop.peer() == null ? "" : " by " + hop.peer()))
                    .collect(Collectors.joining(", ", " (", ")"));
            return kind + " " + ms + " on " + node + (hops.isEmpty() ? "" : trail);
        }
    }

    private record Trail(long second, String kind, long ms, List<Hop> hops) {}

    private record Page(List<Trail> trails) {}

    /** Takes each node's reply to {@code GET /v1/slowest}. A shard is as slow as its quickest replica. */
    public static List<SlowSecond> of(Map<String, String> pagesByNode, long startedAt, long durationMs) {
        Map<Long, List<Wait>> bySecond = new TreeMap<>();
        new TreeMap<>(pagesByNode).forEach((node, page) -> {
            for (Trail trail : parse(page).trails()) {
                long second = trail.second()
                        - Math.round(startedAt / 1000.0)
                        - (AFTER_THE_END.contains(groupOf(trail.kind())) ? 1 : 0);
                if (second >= 0 && 1000 * second < durationMs) {
                    bySecond.computeIfAbsent(second, unused -> new ArrayList<>())
                            .add(new Wait(node, trail.kind(), trail.ms(), trail.hops()));
                }
            }
        });
        return bySecond.entrySet().stream()
                .map(each -> new SlowSecond(each.getKey(), awaited(each.getValue())))
                .toList();
    }

    private static Map<String, Wait> awaited(List<Wait> waits) {
        Map<String, Wait> byKind = new TreeMap<>();
        for (Wait wait : waits.stream().sorted(Comparator.comparing(Wait::ms)).toList()) {
            if (groupOf(wait.kind()).equals(SHARD)) {
                byKind.putIfAbsent(wait.kind(), wait);
            } else {
                byKind.put(wait.kind(), wait);
            }
        }
        Map<String, Wait> byGroup = new TreeMap<>();
        byKind.forEach((kind, wait) ->
                byGroup.merge(groupOf(kind), wait, (one, other) -> one.ms() >= other.ms() ? one : other));
        return byGroup;
    }

    private static String groupOf(String kind) {
        return kind.startsWith(SHARD) ? SHARD : kind;
    }

    private static Page parse(String page) {
        try {
            return Objects.requireNonNull(new ObjectMapper().readValue(page, Page.class));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
