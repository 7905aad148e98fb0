package dev.millrace.bench.scenario;

import dev.millrace.bench.Cluster;
import dev.millrace.bench.LoadClock;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.net.URI;
import java.util.List;

/** A variation on the storm. Whatever it says, a run also needs every record accepted and every answer right. */
public interface Scenario {
    /** The values of the flags that the user leaves out. */
    record Defaults(int nodes, long rate, int seconds, int warmup, int queries, int producers, int subscribers) {}

    String name();

    Defaults defaults();

    /** The standing queries, numbered from 0. */
    default List<StormQuery> queries(Workload workload, int count) {
        return workload.queries().standing(count);
    }

    /** The nodes to which producers may send. */
    default List<URI> entryNodes(List<URI> all) {
        return all;
    }

    /** Runs on a thread of its own beside the load, and should return by the load's end. */
    default void alongside(Cluster cluster, Load load, LoadClock clock) throws InterruptedException {}

    /** The pass mark for delay: each way in which the run fell short of it, in words. Not applied to fault runs. */
    List<String> shortfalls(Delays delays);

    static List<Scenario> all() {
        return List.of(new PlainStorm());
    }

    static Scenario named(String name) {
        return all().stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new MillraceException(
                        ErrorCode.BAD_REQUEST,
                        "unknown scenario '%s'; choose from %s"
                                .formatted(
                                        name, all().stream().map(Scenario::name).toList())));
    }
}
