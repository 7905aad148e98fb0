package dev.millrace.simulator.storm;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.millrace.bench.Report;
import dev.millrace.bench.ReportText;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;

/**
 * The benchmark's report, and what only a simulator can add to it.
 *
 * @param fingerprint the same for runs that replay each other
 */
record StormOutcome(
        @JsonUnwrapped Report report,
        Hardware hardware,
        List<LoadMeter.Second> bySecond,
        List<LoadMeter.Use> busiest,
        long fingerprint) {
    static String json(Object value) {
        try {
            return new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    String describe() {
        StringBuilder text = new StringBuilder("%n%6s %7s %7s %12s %8s %7s %12s   %s%n"
                .formatted(
                        "second",
                        "p99",
                        "ack p99",
                        "accepted",
                        "refusals",
                        "hedges",
                        "rerun",
                        "most cores, MB/s in, out"));
        for (LoadMeter.Second it : bySecond) {
            text.append(String.format(
                    Locale.ROOT,
                    "%6d %7s %7s %,12d %,8d %,7d %,12d %12.2f %8.1f %4.1f%n",
                    it.second(),
                    at(report.stormP99BySecond(), it.second()),
                    at(report.stormAckP99BySecond(), it.second()),
                    it.accepted(),
                    it.refusals(),
                    it.hedges(),
                    it.rerun(),
                    it.cores(),
                    it.inMbS(),
                    it.outMbS()));
        }
        text.append("%n%-22s %7s %9s %9s%n".formatted("busiest in the storm", "cores", "MB/s in", "MB/s out"));
        for (LoadMeter.Use it : busiest) {
            text.append(String.format(
                    Locale.ROOT, "%-22s %7.2f %9.1f %9.1f%n", it.node(), it.cores(), it.inMbS(), it.outMbS()));
        }
        return text + ReportText.of(report);
    }

    private static String at(List<Long> stormDelays, long second) {
        return second < 0 ? "" : ReportText.ms(stormDelays.get((int) second));
    }
}
