package dev.millrace.bench;

import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.mix.Mixes;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.bench.subject.MeasuredStorm;
import dev.millrace.bench.subject.MixSubject;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a run is to do.
 *
 * @param queries how many stand for the whole run
 * @param churnPerSecond how many more are created, and dropped, each second
 * @param plot where to draw the run, as SVG
 * @param mix the name of the mix that takes the place of the storm's stream and queries
 * @param nearMisses how many more queries stand, which match nothing
 * @param onMeasuredTime whether the storm's standing queries have their windows on the records' stamps
 */
public record Settings(
        Scenario scenario,
        long seed,
        Load load,
        int queries,
        int churnPerSecond,
        int subscribers,
        RecordFormat format,
        @Nullable FaultPlan faults,
        @Nullable Path plot,
        @Nullable String mix,
        int nearMisses,
        boolean onMeasuredTime) {
    public Settings {
        if (onMeasuredTime && mix != null) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "a mix chooses its own clocks, so it takes no --time");
        }
        if (queries < 1 || subscribers < 1 || churnPerSecond < 0 || churnPerSecond > 1000) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a run needs a query, a subscriber, and a churn of 0 to 1,000 a second");
        }
        if (nearMisses < 0 || (nearMisses > 0 && mix == null)) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "near misses need a mix, and cannot be negative");
        }
        if (mix != null) {
            Mixes.named(mix, seed);
            if (scenario.readsMeters()) {
                throw new MillraceException(
                        ErrorCode.BAD_REQUEST,
                        scenario.name() + " has queries on the storm's meters, so it takes no mix");
            }
        }
    }

    /** A plain storm that any machine can carry, with the same kind of input and results. */
    public Settings inSmall() {
        Load small = new Load(200_000, 2000, 8000, 0, 0, Math.min(load.producers(), 600), 20, 100, load.shuffled());
        return new Settings(
                Scenario.named("storm"),
                seed + 1,
                small,
                Math.min(queries, 4000),
                churnPerSecond,
                Math.min(subscribers, 300),
                format,
                null,
                null,
                mix,
                0,
                onMeasuredTime);
    }

    /** Whether nothing is done to the nodes, and they are not meant to be offered more than they can take. */
    boolean isHealthy() {
        return faults == null && !scenario.hinders() && !scenario.overloads() && load.doublingMs() == 0;
    }

    Workload workload() {
        return mix == null
                ? Workload.of(seed, load)
                : Workload.of(seed, load, Mixes.named(mix, seed).mostRequestRows());
    }

    Subject subject(Workload workload) {
        if (mix != null) {
            return new MixSubject(Mixes.named(mix, seed), workload.generator(), seed, nearMisses);
        }
        StormSubject storm = new StormSubject(workload);
        return onMeasuredTime ? new MeasuredStorm(storm) : storm;
    }
}
