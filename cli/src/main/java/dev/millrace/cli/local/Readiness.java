package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.client.transport.Json;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Waits for a local cluster. It waits as long as things keep changing, and fails at once if a node's process ends. */
final class Readiness {
    private static final Duration STALL_LIMIT = Duration.ofMinutes(2);
    private static final Duration STATUS_GAP = Duration.ofSeconds(1);

    private final NodeProcesses processes;
    private final Probe probe;
    private final Map<Integer, Process> started = new TreeMap<>();
    private final List<String> problems = new ArrayList<>();
    private final Set<String> statesSeen = new HashSet<>();
    private long progressAtNanos;

    Readiness(NodeProcesses processes, Probe probe) {
        this.probe = probe;
        this.processes = processes;
    }

    void watch(int id, Process process) {
        started.put(id, process);
    }

    void awaitListening(LocalNode node) throws IOException {
        await(node, "listen", () -> probe.get(node, "/v1/ready").status() != Probe.NO_ANSWER);
    }

    void awaitReady(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            await(node, "become ready", () -> probe.get(node, "/v1/ready").status() == Probe.OK);
        }
        await(nodes.get(0), "find the cluster ready", () -> readStatus(nodes.get(0)));
    }

    private void await(LocalNode node, String goal, BooleanSupplier reached) throws IOException {
        progressAtNanos = System.nanoTime();
        long statusAtNanos = progressAtNanos;
        while (!reached.getAsBoolean()) {
            checkStarted();
            if (System.nanoTime() - statusAtNanos > STATUS_GAP.toNanos()) {
                checkRunning(node);
                readStatus(node);
                statusAtNanos = System.nanoTime();
            }
            if (System.nanoTime() - progressAtNanos > STALL_LIMIT.toNanos()) {
                String cause = problems.isEmpty() ? "see " + processes.logOf(node.id()) : String.join("; ", problems);
                throw new CommandFailure("node " + node.id() + " did not " + goal + ", and nothing has changed for "
                        + STALL_LIMIT.toSeconds() + " s: " + cause);
            }
            Machine.pause();
        }
    }

    private void checkStarted() throws IOException {
        for (Map.Entry<Integer, Process> node : started.entrySet()) {
            if (!node.getValue().isAlive()) {
                throw exited(node.getKey());
            }
        }
    }

    private void checkRunning(LocalNode node) throws IOException {
        if (!started.containsKey(node.id()) && !processes.running().containsKey(node.id())) {
            throw exited(node.id());
        }
    }

    private CommandFailure exited(int id) throws IOException {
        return new CommandFailure(
                "node " + id + " exited: " + processes.lastWords(id) + " (see " + processes.logOf(id) + ")");
    }

    /** Whether the cluster is ready. A state not seen before counts as progress, and going round in circles does not. */
    private boolean readStatus(LocalNode via) {
        Probe.Answer answer = probe.get(via, "/v1/status");
        if (answer.status() == ErrorCode.UNAUTHENTICATED.httpStatus()) {
            throw new CommandFailure("the nodes run, but refuse security/admin.token; put a valid token in that file");
        }
        if (answer.status() != Probe.OK) {
            return false;
        }
        Map<String, Object> status = Json.parseObject(Bytes.of(answer.body()));
        for (String state : Json.objects(
                status,
                "nodes",
                node -> node.get("address") + " " + node.get("state") + " " + node.get("copies_short"))) {
            if (statesSeen.add(state)) {
                progressAtNanos = System.nanoTime();
            }
        }
        problems.clear();
        List<?> reported = Json.field(status, "problems", List.class);
        reported.forEach(problem -> problems.add(problem.toString()));
        return Json.field(status, "ready", Boolean.class);
    }
}
