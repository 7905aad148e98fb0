package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.fleet.Webhooks;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** How Alertmanager stores the alerts that it is posted. It ignores the posts' keys, and its times are those of its own clock. */
final class AlertmanagerModel {
    private static final long RESOLVE_TIMEOUT_MS = 300_000;

    private record Span(long start, long end) {
        boolean surrounds(long time) {
            return start < time && time < end;
        }
    }

    private final Map<Map<?, ?>, Span> byLabels = new LinkedHashMap<>();
    private final Map<Map<?, ?>, String> sources = new HashMap<>();

    void take(Webhooks.Post post, long now) {
        post.elements().forEach(alert -> take(alert, now));
    }

    /** An alert that overlaps the stored one, and has not yet ended, keeps the later end. */
    void take(Map<String, ?> alert, long now) {
        Span given = new Span(timeOf(alert, "startsAt", now), timeOf(alert, "endsAt", now + RESOLVE_TIMEOUT_MS));
        assertThat(given.start()).isLessThanOrEqualTo(given.end());
        if (alert.get("labels") instanceof Map<?, ?> labels) {
            sources.put(labels, String.valueOf(alert.get("generatorURL")));
            byLabels.merge(
                    labels,
                    given,
                    (old, next) -> old.surrounds(next.start()) || old.surrounds(next.end())
                            ? new Span(
                                    Math.min(old.start(), next.start()),
                                    next.end() > now ? Math.max(old.end(), next.end()) : next.end())
                            : next);
        }
    }

    /** The values of one label, among the alerts that have it. */
    Set<String> firing(String label, long now) {
        return byLabels.entrySet().stream()
                .filter(alert -> alert.getValue().end() > now && alert.getKey().containsKey(label))
                .map(alert -> String.valueOf(alert.getKey().get(label)))
                .collect(Collectors.toSet());
    }

    /** As when it restarts. */
    void forget() {
        byLabels.clear();
    }

    /** The answer to a GET. No label may need an escape. */
    String listing(long now) {
        return byLabels.entrySet().stream()
                .filter(alert -> alert.getValue().end() > now)
                .map(Map.Entry::getKey)
                .map(labels -> labels.entrySet().stream()
                        .map(label -> "'" + label.getKey() + "':'" + label.getValue() + "'")
                        .collect(Collectors.joining(
                                ",", "{'generatorURL':'" + sources.get(labels) + "','labels':{", "}}")))
                .collect(Collectors.joining(",", "[", "]"))
                .replace('\'', '"');
    }

    private static long timeOf(Map<String, ?> alert, String field, long otherwise) {
        return !alert.containsKey(field)
                ? otherwise
                : Instant.parse(String.valueOf(alert.get(field))).toEpochMilli();
    }
}
