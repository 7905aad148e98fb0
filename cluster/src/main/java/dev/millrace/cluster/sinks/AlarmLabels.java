package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.sql.plan.AlarmLabel;
import dev.millrace.sql.plan.NotedPlan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** Finds the labels that a sink's alarm has now. They are stored with its plan, which is costly to decode. */
final class AlarmLabels {
    private final Map<byte[], List<AlarmLabel>> byPlan = new WeakHashMap<>();

    List<AlarmLabel> of(Sink sink, Catalog catalog) {
        if (!sink.givesAlerts()) {
            return List.of();
        }
        Optional<QueryInfo> next = sink.position().isOver() ? sink.nextLife(catalog) : Optional.empty();
        return next.or(() -> sink.life(catalog))
                .map(alarm -> catalog.replacedRules().asOf(alarm.registration(), Long.MAX_VALUE))
                .map(newest -> byPlan.computeIfAbsent(
                        newest.encodedPlan(), plan -> NotedPlan.decode(plan).labels()))
                .orElse(List.of());
    }
}
