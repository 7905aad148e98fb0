package dev.millrace.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.fault.Disruption;
import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.MeasuredQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On measured time a result is due a watermark's delay after its window's end, and is filed there. */
class DueTimesTest {
    private static final int WATERMARK_MS = 1400;
    private static final long WARMUP_MS = 10_000;
    private static final long END_MS = 30_000;
    private static final Workload WORKLOAD = Workload.of(1, new Load(1000, WARMUP_MS, END_MS - WARMUP_MS, 100, 20, 20));
    private static final Query QUERY =
            new MeasuredQuery(WORKLOAD.queries().standing(1).get(0), WATERMARK_MS);

    @Test
    void aFaultIsChargedWithTheWindowsThatWereWaitingForTheirWatermark() {
        Delays delays = withOneSlowResultDueAt(20_200);

        List<Recovery> recoveries = Recovery.of(List.of(killAt(15_000), killAt(20_000)), delays);

        assertThat(recoveries).extracting(Recovery::resultStallMs).containsExactly(40L, 200L);
        assertThat(recoveries).extracting(Recovery::resultWorstSecondMs).containsExactly(40L, 200L);
    }

    @Test
    void aCalmWindowThatIsDueInTheStormIsTheStorms() {
        Delays delays = withOneSlowResultDueAt(WARMUP_MS + 200);

        assertThat(delays.calmUntil(0).values()).allMatch(spread -> spread.p99() <= 40);
        assertThat(delays.p99BySecond().get(0)).isEqualTo(200);
        assertThat(delays.of(QUERY.label()).max()).isEqualTo(200);
    }

    @Test
    void theStormsLastWindowStillCounts() {
        Delays delays = withOneSlowResultDueAt(END_MS + WATERMARK_MS);

        Recovery recovery = Recovery.of(List.of(killAt(20_000)), delays).get(0);

        assertThat(recovery.resultStallMs()).isEqualTo(200);
        assertThat(recovery.resultWorstSecondMs()).isEqualTo(200);
        assertThat(delays.bounded()).extractingByKey("worst_5s").matches(spread -> spread.p99() == 200);
        assertThat(delays.of(QUERY.label()).max()).isEqualTo(200);
    }

    private static Disruption killAt(long atMs) {
        return new Disruption("kill", "leader", "n", atMs);
    }

    /** They are gathered into an empty whole, as the regions' are. */
    private static Delays withOneSlowResultDueAt(long slowDueMs) {
        Delays part = new Delays(WORKLOAD.schedule(), List.of(QUERY.label()), 0);
        for (long end = 200; end <= END_MS; end += 200) {
            long dueMs = end + WATERMARK_MS;
            ExpectedWindow window = new ExpectedWindow(QUERY, end, 0, 1, List.of(), false);
            part.addResult(window, dueMs + (dueMs == slowDueMs ? 200 : 40), 0);
        }
        Delays whole = new Delays(WORKLOAD.schedule(), List.of(QUERY.label()), 0);
        whole.addAll(part);
        return whole;
    }
}
