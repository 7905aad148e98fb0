package dev.millrace.bench;

import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.bench.workload.Load;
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
        @Nullable Path plot) {
    public Settings {
        if (queries < 1 || subscribers < 1 || churnPerSecond < 0 || churnPerSecond > 1000) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a run needs a query, a subscriber, and a churn of 0 to 1,000 a second");
        }
    }
}
