package dev.millrace.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.measure.SlowSecond;
import dev.millrace.bench.measure.StageAges;
import dev.millrace.bench.workload.Load;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run's outcome. Its JSON form is kept stable so that commits can be compared: add fields, and never change one.
 *
 * @param offered records, as is {@code accepted}
 * @param checked windows, as are {@code wrong} and {@code missing}; any other broken promise also counts as wrong
 * @param engineCores used by all nodes together in the storm, or 0 if their processes could not be seen
 * @param fleet what nodes used in the storm by their own account: all of them, and those in each role
 * @param failures why the run did not pass
 * @param routedShare by step, how much of its work was sent to another node; empty if the status was not followed
 * @param heldRate the highest rate that was accepted in full, and kept the bound, for 5 s on end
 * @param marks how often subscribers were told that results may be short, by kind
 * @param coresByCause the storm's add up to {@code engineCores}; empty where no node gave its account
 * @param delayByStage by phase, lane and stage
 */
public record Report(
        long offered,
        long accepted,
        long checked,
        long wrong,
        long missing,
        double engineCores,
        boolean passed,
        @JsonProperty("p99_ms") Map<String, Long> p99Ms,
        List<String> failures,
        Run run,
        Map<String, Percentiles> delayMs,
        List<Long> stormP99BySecond,
        List<Long> stormAckP99BySecond,
        long resultRows,
        Registration registration,
        ProcessMeter.Usage nodes,
        Driver driver,
        List<Recovery> faults,
        Map<String, FleetMeter.Usage> fleet,
        Admissions.Summary admission,
        Map<String, Double> routedShare,
        long heldRate,
        Map<String, Long> marks,
        Map<Phase, Map<String, Double>> coresByCause,
        Map<Phase, Map<String, Map<String, StageAges.Age>>> delayByStage,
        List<Second> slowSeconds) {

    /** One second of the load, and {@link SlowSecond what it waited for}. */
    public record Second(long second, long p99, long slowestAck, Map<String, SlowSecond.Wait> waits) {}

    /** The settings, as given or defaulted. */
    public record Run(
            String scenario,
            long seed,
            int nodes,
            long rate,
            long seconds,
            long warmup,
            int queries,
            int producers,
            int subscribers,
            String format,
            boolean shuffle,
            @Nullable String mix,
            int nearMisses,
            String time) {
        static Run of(Settings settings, int nodes) {
            Load load = settings.load();
            return new Run(
                    settings.scenario().name(),
                    settings.seed(),
                    nodes,
                    load.peakRate(),
                    load.stormMs() / 1000,
                    load.warmupMs() / 1000,
                    settings.queries(),
                    load.producers(),
                    settings.subscribers(),
                    settings.format().name().toLowerCase(Locale.ROOT),
                    load.shuffled(),
                    settings.mix(),
                    settings.nearMisses(),
                    settings.onMeasuredTime() ? "measured" : "arrival");
        }
    }

    /** How long it took to register all the standing queries, and single ones in the storm. */
    public record Registration(long allMs, Percentiles singleMs) {}

    /**
     * The driver's own share, in the storm unless it is named for the calm.
     *
     * @param lagMs from a request's due time to its sending, which is part of every delay
     * @param nanosPerRecord all its CPU time, subscribers included, for each record that was accepted
     */
    public record Driver(
            Percentiles lagMs,
            double cores,
            long checkMs,
            long nanosPerRecord,
            Percentiles calmLagMs,
            double calmCores) {}

    public String toJson() {
        try {
            return new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
