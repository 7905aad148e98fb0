package dev.millrace.bench.scenario;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A variation on the storm. Whatever it says, a run also needs every request answered and every answer right. */
public interface Scenario {
    /** Late queries are numbered from here, clear of the standing and the passing ones. */
    int FIRST_LATE_ID = 1_000_000_000;

    /** The values of the flags that the user leaves out. */
    record Defaults(int nodes, long rate, int seconds, int warmup, int queries, int producers, int subscribers) {}

    String name();

    Defaults defaults();

    /** Whether each node is held to a core of its own. On shared cores, an idle node's share hides any imbalance. */
    default boolean needsCoreEach() {
        return false;
    }

    /** How long the calm load goes on after the storm. */
    default long calmAfterMs() {
        return 0;
    }

    /** Whether its own queries need the storm's stream, so that it cannot run on a mix. */
    default boolean readsMeters() {
        return false;
    }

    /** Statements that define things to look at while the load runs. Their results are neither timed nor checked. */
    default List<String> exhibits(String stream) {
        return List.of();
    }

    /** Queries to create while the load runs, by the time from its start. */
    default NavigableMap<Long, List<Query>> lateQueries(Schedule schedule, Subject subject) {
        return new TreeMap<>();
    }

    /** When the late queries are dropped, if that is before the run's end. */
    default OptionalLong lateQueriesEndMs(Load load) {
        return OptionalLong.empty();
    }

    /** Classes of delay to report beside the usual ones. */
    default Map<String, Percentiles> ownClasses(Measured run) {
        return Map.of();
    }

    /** How a region's producers send. A request that fails with a 429 is counted as refused, and not sent again. */
    default ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return ProducerOptions.DEFAULTS;
    }

    /** Whether it offers more than the cluster can take, so that a run may pass though records were abandoned. */
    default boolean overloads() {
        return false;
    }

    /** How many of the subscribers stop reading while the storm lasts. Their results are checked, but not timed. */
    default int stalledSubscribers() {
        return 0;
    }

    /** Whether it holds up nodes so badly that results may rightly be marked. */
    default boolean hinders() {
        return false;
    }

    /** Stops and resumes nodes between these times. It runs beside the load, on a thread of its own. */
    default void hinder(Pausable nodes, long fromMs, long untilMs, LoadClock clock) throws InterruptedException {}

    /** The pass mark: each way in which the run fell short of it, in words. Not applied to fault runs. */
    default List<String> shortfalls(Measured run) {
        return run.usualShortfalls();
    }

    static List<Scenario> all() {
        return List.of(
                new PlainStorm(),
                new QueryBurst(),
                new NewShape(),
                new Healthy(),
                new Shifting(),
                new SlowNodes(),
                new PausingNodes(),
                new StolenTime(),
                new Cascade(),
                new Whale(),
                new Overload(),
                new SlowSubscribers());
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
