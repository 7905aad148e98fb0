package dev.millrace.simulator.storm;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.workload.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the machines used and the clients met, second by second. */
final class LoadMeter {
    private static final int BUSIEST = 3;

    /** What one node used, as a mean over some time. */
    record Use(String node, double cores, double inMbS, double outMbS) {}

    /**
     * One second of the load. The last three figures are each of the node that had most.
     *
     * @param second from the storm's onset
     * @param refusals replies of 429, each of which was retried
     * @param rerun records that were folded again, as the status told it, so up to a second late
     */
    record Second(
            long second,
            long accepted,
            long refusals,
            long hedges,
            long rerun,
            double cores,
            double inMbS,
            double outMbS) {}

    private record Counters(String node, long cpuNanos, long bytesIn, long bytesOut) {
        Use since(Counters before, double seconds) {
            return new Use(
                    node,
                    (double) (cpuNanos - before.cpuNanos) / 1e9 / seconds,
                    (double) (bytesIn - before.bytesIn) / 1e6 / seconds,
                    (double) (bytesOut - before.bytesOut) / 1e6 / seconds);
        }
    }

    private record Sample(long accepted, long refusals, long hedges, long rerun, List<Counters> nodes) {}

    private final StormCluster cluster;
    private final ModelClient client;
    private final Ledger ledger;
    private final int onset;
    private final List<Sample> samples = new ArrayList<>();

    LoadMeter(StormCluster cluster, ModelClient client, Ledger ledger, Load load) {
        this.cluster = cluster;
        this.client = client;
        this.ledger = ledger;
        onset = (int) (load.warmupMs() / 1000);
    }

    /** Call at the start of the load, and after each of its seconds. */
    void sample() {
        List<Counters> nodes = cluster.nodes().stream()
                .map(StormNode::machine)
                .map(it -> new Counters(
                        it.address(),
                        it.cpuNanosUsed(),
                        it.card().bytesReceived(),
                        it.card().bytesSent()))
                .toList();
        samples.add(
                new Sample(ledger.acceptedRows(), client.refusals(), client.hedges(), cluster.records("rerun"), nodes));
    }

    List<Second> seconds() {
        return IntStream.range(0, samples.size() - 1).mapToObj(this::second).toList();
    }

    /** Of all nodes together. */
    double coresInStorm() {
        return uses(onset, samples.size() - 1).stream().mapToDouble(Use::cores).sum();
    }

    /** The first few by CPU, by bytes received and by bytes sent. */
    List<Use> busiestInStorm() {
        List<Use> all = uses(onset, samples.size() - 1);
        return Stream.<ToDoubleFunction<Use>>of(Use::cores, Use::inMbS, Use::outMbS)
                .flatMap(figure -> all.stream()
                        .sorted(Comparator.comparingDouble(figure).reversed())
                        .limit(BUSIEST))
                .distinct()
                .toList();
    }

    private Second second(int index) {
        Sample before = samples.get(index);
        Sample after = samples.get(index + 1);
        List<Use> uses = uses(index, index + 1);
        return new Second(
                index - onset,
                after.accepted() - before.accepted(),
                after.refusals() - before.refusals(),
                after.hedges() - before.hedges(),
                Math.max(0, after.rerun() - before.rerun()),
                most(uses, Use::cores),
                most(uses, Use::inMbS),
                most(uses, Use::outMbS));
    }

    private List<Use> uses(int from, int to) {
        List<Counters> before = samples.get(from).nodes();
        List<Counters> after = samples.get(to).nodes();
        return IntStream.range(0, after.size())
                .mapToObj(node -> after.get(node).since(before.get(node), to - from))
                .toList();
    }

    private static double most(List<Use> uses, ToDoubleFunction<Use> figure) {
        return uses.stream().mapToDouble(figure).max().orElseThrow();
    }
}
