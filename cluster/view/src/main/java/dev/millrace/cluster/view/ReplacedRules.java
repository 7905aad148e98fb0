package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rules that alarms were given after their first. One is kept until the log is cut past the next, since a shard may replay it. */
public final class ReplacedRules {
    /** Oldest first. */
    private final Map<Long, List<Change.RuleReplaced>> byAlarm = new TreeMap<>();

    private long bytes;

    /** With the rule that was in force after the tick of this time. */
    public RegisteredQuery asOf(RegisteredQuery query, long time) {
        RegisteredQuery inForce = query;
        for (Change.RuleReplaced rule : byAlarm.getOrDefault(query.id(), List.of())) {
            inForce = rule.time() <= time ? query.withPlan(rule.encodedPlan()) : inForce;
        }
        return inForce;
    }

    /** A copy, by the id of each alarm that has been replaced. */
    public Map<Long, byte[]> newestPlans() {
        Map<Long, byte[]> plans = new HashMap<>();
        byAlarm.forEach((id, rules) -> plans.put(id, rules.get(rules.size() - 1).encodedPlan()));
        return plans;
    }

    long bytes() {
        return bytes;
    }

    void add(Change.RuleReplaced rule) {
        byAlarm.computeIfAbsent(rule.queryId(), id -> new ArrayList<>()).add(rule);
        bytes += Charges.ofPlan(rule.encodedPlan());
    }

    void forgetBefore(long cutTime, Catalog catalog) {
        byAlarm.keySet().removeIf(id -> catalog.query(id) == null);
        byAlarm.values().forEach(rules -> {
            long inForce = rules.stream().filter(rule -> rule.time() <= cutTime).count();
            rules.subList(0, (int) Math.max(0, inForce - 1)).clear();
        });
        bytes = all().stream()
                .mapToLong(rule -> Charges.ofPlan(rule.encodedPlan()))
                .sum();
    }

    List<Change.RuleReplaced> all() {
        return byAlarm.values().stream().flatMap(List::stream).toList();
    }
}
