package dev.millrace.cli.client;

import dev.millrace.cli.output.Terminal;
import dev.millrace.client.transport.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The reply of {@code GET /v1/status}, laid out for people. */
record StatusReport(Map<String, Object> status, PrintWriter out) {
    private static final int SHARDS_SHOWN = 5;
    private static final List<String> STEP_COUNTS = List.of("ran_here", "routed_on", "ran_for_others");

    void print() {
        out.println((Json.field(status, "ready", Boolean.class) ? "Ready" : "NOT READY") + " at "
                + Terminal.time(Json.field(status, "time", Long.class)) + ". Leader: " + status.get("leader")
                + ". Streams: " + status.get("streams") + ". Queries: " + status.get("queries") + ".");
        section(
                List.of("NODE", "STATE", "ROLES", "RACK", "BACKLOG MS", "COPIES SHORT", "RECORDS IN", "REFUSED"),
                Json.objects(status, "nodes", StatusReport::nodeRow));
        section(List.of("STEP", "NODE", "RAN WHERE IT ARRIVED", "ROUTED ON", "RAN FOR OTHERS"), stepRows());
        section(List.of("SLOWEST SHARDS", "LAG MS", "REPLICAS"), slowestShards());
        section(
                List.of("HEAVY QUERY", "SHARD", "MOVING", "COST", "LAG MS"),
                Json.objects(
                        status, "heavy_queries", query -> cells(query, "query", "shard", "moving", "cost", "lag_ms")));
        tellOfTheRest("heavy_queries");
        section(
                List.of("BACKFILLING", "DONE", "FROM", "READ THROUGH", "SHARD"),
                Json.objects(status, "backfills", StatusReport::backfillRow));
        tellOfTheRest("backfills");
        section(
                List.of("BACKUP", "WHOLE AS OF", "LAST HEARD"),
                Json.objects(status, "backups", StatusReport::backupRow));
        section(
                List.of("QUERY", "ARITHMETIC FAULTS"),
                Json.objects(status, "arithmetic_faults", query -> cells(query, "query", "count")));
        tellOfTheRest("arithmetic_faults");
        section(
                List.of("STREAM OF REJECTED ROWS", "ROWS"),
                Json.objects(status, "rejected_rows", stream -> cells(stream, "stream", "count")));
        List<?> problems = Json.field(status, "problems", List.class);
        section(List.of("PROBLEMS"), problems.stream().map(List::<Object>of).toList());
    }

    private void tellOfTheRest(String list) {
        if (status.get("left_out") instanceof Map<?, ?> leftOut
                && leftOut.get(list) instanceof Long count
                && count > 0) {
            out.println("And " + count + " more.");
        }
    }

    private void section(List<String> headings, List<List<Object>> rows) {
        if (!rows.isEmpty()) {
            out.println();
            Terminal.table(headings, rows, out);
        }
    }

    private static List<Object> nodeRow(Map<?, ?> node) {
        List<Object> row = cells(
                node,
                "address",
                "state",
                "roles",
                "rack",
                "backlog_ms",
                "copies_short",
                "records_entered",
                "requests_refused");
        if (Objects.equals(node.get("rack"), node.get("address"))) {
            row.set(3, "-");
        }
        return row;
    }

    private static List<Object> backfillRow(Map<?, ?> query) {
        return List.of(
                Json.field(query, "query", String.class),
                Json.field(query, "percent", Long.class) + "%",
                Terminal.time(Json.field(query, "starts_at", Long.class)),
                Terminal.time(Json.field(query, "through", Long.class)),
                Json.field(query, "shard", String.class));
    }

    private static List<Object> backupRow(Map<?, ?> backup) {
        return List.of(
                Json.field(backup, "standby", Boolean.class) ? "standby" : "once",
                backup.get("as_of") instanceof Long time ? Terminal.time(time) : "not yet",
                Json.field(backup, "silent_ms", Long.class) / 1000 + " s ago");
    }

    private List<List<Object>> slowestShards() {
        return Json.objects(status, "shards", shard -> cells(shard, "shard", "lag_ms", "replicas")).stream()
                .sorted(Comparator.comparingLong(row -> -(Long) row.get(1)))
                .limit(SHARDS_SHOWN)
                .toList();
    }

    /** For each step, the sum over the cluster and then each node. */
    private List<List<Object>> stepRows() {
        Map<Object, List<List<Object>>> byStep = new LinkedHashMap<>();
        for (Map<?, ?> node : Json.<Map<?, ?>>objects(status, "nodes", node -> node)) {
            for (Map<?, ?> step : Json.<Map<?, ?>>objects(node, "steps", step -> step)) {
                List<Object> row = new ArrayList<>(List.of("", Json.field(node, "address", String.class)));
                STEP_COUNTS.forEach(count -> row.add(Json.field(step, count, Long.class)));
                byStep.computeIfAbsent(Json.field(step, "step", String.class), name -> new ArrayList<>())
                        .add(row);
            }
        }
        List<List<Object>> rows = new ArrayList<>();
        byStep.forEach((step, ofNodes) -> {
            rows.add(List.of(step, "all", sum(ofNodes, 2), sum(ofNodes, 3), sum(ofNodes, 4)));
            rows.addAll(ofNodes);
        });
        return rows;
    }

    private static long sum(List<List<Object>> rows, int column) {
        return rows.stream().mapToLong(row -> (Long) row.get(column)).sum();
    }

    private static List<Object> cells(Map<?, ?> object, String... fields) {
        List<Object> cells = new ArrayList<>();
        for (String field : fields) {
            Object value = Json.field(object, field, Object.class);
            cells.add(
                    value instanceof List<?> list
                            ? list.stream().map(Object::toString).collect(Collectors.joining(","))
                            : value);
        }
        return cells;
    }
}
