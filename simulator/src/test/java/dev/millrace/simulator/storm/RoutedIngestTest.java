package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text bodies enter at one node, which has the CPU to parse only some of them. */
class RoutedIngestTest {
    private static final int ROWS = 2100;
    private static final Bytes BODY = CountingCluster.body(RecordFormat.NDJSON, ROWS);

    private final Map<String, Integer> accepted = new TreeMap<>();
    private final Map<String, Integer> refused = new TreeMap<>();
    private final List<MillraceException> errors = new ArrayList<>();
    private final Map<String, Long> sequences = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"default", "round-robin", "greedy:0", "stale"})
    void aBusyNodePassesRequestsOnAndSaysSo(String router) {
        CountingCluster cluster = start(router);
        offer(cluster, 1500, 3, List.of("p"));
        cluster.settleAndCheck();
        cluster.world().runFor(600);

        List<StepCounts> ingest = cluster.status().nodes().stream()
                .flatMap(node -> node.steps().stream())
                .filter(step -> step.step().equals("ingest"))
                .toList();
        long routed = ingest.stream().mapToLong(StepCounts::routedOn).sum();
        assertThat(routed)
                .isPositive()
                .isEqualTo(ingest.stream().mapToLong(StepCounts::ranForOthers).sum());
        assertThat(routed + ingest.stream().mapToLong(StepCounts::ranHere).sum())
                .isEqualTo((long) ROWS * accepted.get("p"));
    }

    @Test
    void staticPlacementGivesTheSameAnswersWithNoReruns() {
        CountingCluster cluster = start("static");
        offer(cluster, 1000, 20, List.of("p"));
        cluster.settleAndCheck();
        assertThat(cluster.status().nodes().stream().flatMap(node -> node.steps().stream()))
                .allMatch(step -> !step.step().equals("rerun") || step.ranForOthers() == 0);
    }

    @Test
    void aRequestWithNoNumberCountsOnceThoughTheNetworkRepeatsIt() {
        CountingCluster cluster = start("round-robin");
        cluster.world().network().setRepeatRate(0.3);
        offer(cluster, 1000, 10, List.of(""));
        cluster.settleAndCheck();
        assertThat(errors).isEmpty();
    }

    @Test
    void anUnansweredForwardIsNeverCalledARefusal() {
        CountingCluster cluster = start("round-robin");
        offer(cluster, 500, 20, List.of("p", ""));
        cluster.world()
                .network()
                .partitionOneWay(
                        List.of(cluster.machine(4).address()),
                        List.of(cluster.machine(1).address()));
        offer(cluster, 500, 20, List.of("p", "", "q"));
        cluster.world().runFor(1500);
        cluster.world().network().heal();
        cluster.settleAndCheck();
        assertThat(errors)
                .extracting(MillraceException::code)
                .containsOnly(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void overloadRefusesTheHeavyProducerAndKeepsResultsPrompt() {
        CountingCluster cluster = start("local");
        List<String> turns = new ArrayList<>(Collections.nCopies(19, "heavy"));
        turns.add("light");
        offer(cluster, 4000, 2, turns);
        assertThat(refused.get("heavy")).isGreaterThan(accepted.get("heavy") / 2);
        assertThat(refused.getOrDefault("light", 0)).isLessThan(accepted.get("light") / 10);
        assertThat(errors).allMatch(error -> error.code() == ErrorCode.OVERLOADED && error.retryAfterMs() > 0);

        cluster.world().runFor(errors.get(errors.size() - 1).retryAfterMs() + 100);
        errors.clear();
        offer(cluster, 1000, 50, List.of("heavy"));
        assertThat(errors).isEmpty();
        cluster.settleAndCheck();
        assertThat(cluster.delaysMs().values().stream().skip(5)).allMatch(delayMs -> delayMs < 300);
    }

    private static CountingCluster start(String router) {
        CountingCluster cluster = new CountingCluster(1, 5, router, 1, 1);
        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(300));
        cluster.machine(1).setCpuTaskMicros(100);
        cluster.setTasksPerParse(1, 40);
        return cluster;
    }

    /** The producers take turns. The one with an empty name sends no numbers. */
    private void offer(CountingCluster cluster, long forMs, long gapMs, List<String> producers) {
        for (int turn = 0; turn < forMs / gapMs; turn++) {
            String producer = producers.get(turn % producers.size());
            ProducerNumber number =
                    producer.isEmpty() ? null : new ProducerNumber(producer, sequences.merge(producer, 1L, Long::sum));
            Ingest request = new Ingest(CountingCluster.streamName(0), RecordFormat.NDJSON, BODY, number);
            cluster.send(1, request, ROWS, cluster.world().wallMs(), error -> {
                (error == null ? accepted : refused).merge(producer, 1, Integer::sum);
                if (error != null) {
                    errors.add(error);
                }
            });
            cluster.world().runFor(gapMs);
        }
    }
}
