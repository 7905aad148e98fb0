package dev.millrace.bench;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.Plot;
import dev.millrace.bench.scenario.Measured;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** A run, as a picture. */
final class RunPlot {
    private RunPlot() {}

    static void write(Report report, Measured run, Path file) {
        try {
            Files.writeString(file, svgOf(report, run));
        } catch (IOException e) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "cannot write the plot to " + file);
        }
    }

    private static String svgOf(Report report, Measured run) {
        String title = String.format(
                Locale.ROOT,
                "%s: %d nodes, %,d records/s in the storm. Worst 5 s p99 %d ms",
                report.run().scenario(),
                report.run().nodes(),
                report.run().rate(),
                report.p99Ms().get("worst_5s"));
        List<Plot.Line> delays = List.of(
                run.delays().resultTimeline().longestDelays("results"),
                run.delays().ackTimeline().longestDelays("acks"));
        List<Plot.Line> rates = List.of(
                inThousands("accepted", run.admissions().acceptedBySecond()),
                inThousands("abandoned", run.admissions().refusedBySecond()));
        return new Plot(title, run.load().durationMs())
                .panel("Longest delay in each 100 ms, ms", delays, Delays.BOUND_MS)
                .panel("Backlog by node, ms", run.nodes().lines("nodes", "address", "backlog_ms"), 0)
                .panel("Lag by shard, ms", run.nodes().lines("shards", "shard", "lag_ms"), 0)
                .panel("Thousands of records a second", rates, 0)
                .toSvg();
    }

    private static Plot.Line inThousands(String name, long[] bySecond) {
        Plot.Line line = new Plot.Line(name);
        for (int second = 0; second < bySecond.length; second++) {
            line.add(second * 1000L + 500, bySecond[second] / 1000.0);
        }
        return line;
    }
}
