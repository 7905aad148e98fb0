package dev.millrace.judge;

import dev.millrace.judge.Finding.Clause;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the judge found.
 *
 * @param cases how often each clause was put to the test
 */
public record Verdict(List<Finding> findings, Map<Clause, Long> cases) {
    /** Those that are not of a lesser clause. */
    public List<Finding> breaches() {
        return findings.stream().filter(finding -> !finding.clause().isLesser()).toList();
    }

    /** A line for each clause, and under it each query's first finding. */
    public String report() {
        StringBuilder text = new StringBuilder();
        for (Clause clause : Clause.values()) {
            Map<String, List<Finding>> byQuery = findings.stream()
                    .filter(finding -> finding.clause() == clause)
                    .collect(Collectors.groupingBy(Finding::query, LinkedHashMap::new, Collectors.toList()));
            long tried = cases.getOrDefault(clause, 0L);
            String fault = clause.isLesser() ? "lesser fault" : "VIOLATED";
            String outcome = tried == 0 ? "not exercised" : byQuery.isEmpty() ? "kept" : fault;
            text.append("%-18s %8d cases  %s%n".formatted(clause, tried, outcome));
            byQuery.values().forEach(some -> text.append("    %d like this: %s%n".formatted(some.size(), some.get(0))));
        }
        return text.toString();
    }
}
