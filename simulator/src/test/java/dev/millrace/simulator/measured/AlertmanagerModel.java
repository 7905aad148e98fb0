package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.fleet.Webhooks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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

    /** What the one group's last notification had, for a receiver that sends no resolutions. It outlasts a restart. */
    private Set<Map<?, ?>> notified = Set.of();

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

    /** Looks at the group, and gives the labels of the alerts that page for the first time since it last notified of the group. */
    List<Map<?, ?>> flush(long now) {
        Set<Map<?, ?>> firing = new LinkedHashSet<>(byLabels.keySet());
        firing.removeIf(labels -> byLabels.get(labels).end() <= now);
        List<Map<?, ?>> news = new ArrayList<>(firing);
        news.removeAll(notified);
        if (!news.isEmpty() || (firing.isEmpty() && !byLabels.isEmpty())) {
            notified = firing;
        }
        return news;
    }

    long countFiring(long now) {
        return byLabels.values().stream().filter(span -> span.end() > now).count();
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
                                ",",
                                "{'generatorURL':'" + sources.get(labels) + "','labels':{",
                                "},'endsAt':'"
                                        + Instant.ofEpochMilli(
                                                byLabels.get(labels).end()) + "'}")))
                .collect(Collectors.joining(",", "[", "]"))
                .replace('\'', '"');
    }

    private static long timeOf(Map<String, ?> alert, String field, long otherwise) {
        return !alert.containsKey(field)
                ? otherwise
                : Instant.parse(String.valueOf(alert.get(field))).toEpochMilli();
    }
}
