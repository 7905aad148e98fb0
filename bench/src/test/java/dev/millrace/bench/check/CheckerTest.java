package dev.millrace.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.driver.Share;
import dev.millrace.bench.fault.Disruption;
import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.scenario.Measured;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.records.Ack;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckerTest {
    private static final NaiveRun RUN = new NaiveRun(false);
    private static final long STORM_AT =
            NaiveRun.STARTED_AT + RUN.workload.load().warmupMs();

    private NaiveRun run = RUN;
    private List<NaiveRun.Window> windows = new ArrayList<>(RUN.windows);
    private List<NaiveRun.Sent> sent = new ArrayList<>(RUN.sent);
    private ToLongFunction<NaiveRun.Window> waitMs = window -> 40;
    private Consumer<Ledger> more = ledger -> {};
    private Findings findings;

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithANaiveComputationOnEveryKindOfQuery(boolean shuffled) {
        run = shuffled ? new NaiveRun(true) : RUN;
        windows = run.windows;
        sent = run.sent;

        check();

        assertThat(windows.stream().map(window -> window.query().kind())).containsAll(QueryKind.MIXED);
        assertThat(findings.examples()).isEmpty();
        assertThat(findings.checked()).isEqualTo(windows.size());
    }

    @Test
    void catchesAValueThatIsOffByOneBit() {
        NaiveRun.Window right = windows.remove(500);
        List<Double> values = new ArrayList<>(right.values());
        values.set(values.size() - 1, Math.nextUp(values.get(values.size() - 1)));
        windows.add(new NaiveRun.Window(right.query(), right.end(), right.start(), right.partial(), values));

        assertOneWrong("differs from the reference");
    }

    @Test
    void catchesAWrongPartialFlag() {
        NaiveRun.Window right = windows.remove(500);
        windows.add(new NaiveRun.Window(right.query(), right.end(), right.start(), !right.partial(), right.values()));

        assertOneWrong("differs from the reference");
    }

    @Test
    void catchesARepeatedWindow() {
        windows.add(windows.get(500));

        assertOneWrong("came twice");
    }

    @Test
    void catchesAWindowThatShouldNotExist() {
        windows.add(new NaiveRun.Window(windows.get(0).query(), 1000, 0, false, List.of(1.0)));

        assertOneWrong("should not exist");
    }

    @Test
    void catchesAGapInTheOffsets() {
        NaiveRun.Sent last = sent.remove(sent.size() - 1);
        Ack ack = last.ack();
        sent.add(new NaiveRun.Sent(
                last.request(), new Ack(ack.accepted(), ack.acceptedAt(), ack.firstOffset() + 1, false)));

        assertOneWrong("after offset");
    }

    @Test
    void countsAMissingWindowAsNeverComing() {
        windows.remove(windows.stream()
                .filter(window -> window.end() > STORM_AT + 1000)
                .findFirst()
                .orElseThrow());

        Delays delays = check();

        assertThat(findings.missing()).isEqualTo(1);
        assertThat(findings.wrong()).isZero();
        assertThat(delays.bounded().get("meter_sums").max()).isGreaterThanOrEqualTo(Delays.NEVER_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void aQueryThatStopsFailsTheRunAndOwesOnlyTheWindowsUpToThen(int stopAfterEndMs) {
        NaiveRun.Window lost = windows.remove(500);
        windows.removeIf(window -> window.query().equals(lost.query()) && window.end() > lost.end());
        more = ledger -> ledger.addStop(lost.query(), lost.end() + stopAfterEndMs);

        check();

        assertThat(findings.missing()).isEqualTo(stopAfterEndMs < 0 ? 0 : 1);
        assertThat(findings.shortfalls()).containsExactly("1 queries ended in an error");
    }

    @Test
    void catchesLateRecordsInAStreamWithNoWatermark() {
        NaiveRun.Sent last = sent.remove(sent.size() - 1);
        sent.add(new NaiveRun.Sent(last.request(), last.ack().withLate(1)));

        assertOneWrong("no watermark");
        assertThat(findings.shortfalls()).singleElement().asString().startsWith("1 records were accepted too late");
    }

    @Test
    void aFewLateQueriesShowInTheirOwnClassOnly() {
        waitMs = window -> window.query().kind() == QueryKind.METER_SUMS ? 900 : 40;

        Map<String, Percentiles> classes = check().bounded();

        assertThat(classes.get("meter_sums").p99()).isEqualTo(909);
        assertThat(classes.get("feeder_average").p99()).isEqualTo(49);
        assertThat(classes.get("hot").p99()).isEqualTo(49);
    }

    @Test
    void findsAStallAndWhenItEnded() {
        long stallEnd = STORM_AT + 5930 + 800;
        waitMs = window -> window.end() >= stallEnd - 800 && window.end() < stallEnd ? stallEnd - window.end() : 40;

        Delays delays = check();

        assertThat(delays.resultTimeline().longestStallMs(50_000, 65_000)).isEqualTo(800);
        assertThat(delays.resultTimeline().recoveredAtMs(50_000, 65_000)).isBetween(56_730L, 56_830L);
        assertThat(delays.resultTimeline().recoveredAtMs(60_000, 65_000)).isZero();
        assertThat(delays.bounded().get("worst_5s").p99()).isGreaterThanOrEqualTo(800);
        List<Disruption> events =
                List.of(new Disruption("kill", "any", "a", 55_900), new Disruption("restart", "any", "a", 59_900));
        List<Recovery> recoveries = Recovery.of(events, delays);
        assertThat(recoveries.get(0).resultWorstSecondMs()).isBetween(730L, 820L);
        assertThat(recoveries.get(1).resultWorstSecondMs()).isEqualTo(49);
    }

    @Test
    void aSpikeUnderTheBoundPasses() {
        waitMs = window -> window.end() > STORM_AT + 13_000 ? 250 : 40;

        assertThat(shortfalls()).isEmpty();
    }

    @Test
    void lagThatGrowsFailsThoughItIsStillUnderTheBound() {
        waitMs = window -> 40 + Math.max(0, window.end() - STORM_AT) / 100;

        assertThat(shortfalls()).singleElement().asString().startsWith("the lag of results grew");
    }

    @Test
    void aSlowStartFails() {
        waitMs = window -> window.end() < NaiveRun.STARTED_AT + 1500 ? 900 : 40;

        assertThat(shortfalls()).anyMatch(shortfall -> shortfall.startsWith("p99 of calm_worst_5s is"));
    }

    @Test
    void ledgersFromDriversWithWrongClocksMergeIntoTheSameRun(
            @TempDir Path first, @TempDir Path second, @TempDir Path both) {
        Delays alone = check();
        Schedule schedule = RUN.workload.schedule();
        Ledger merged = new Ledger(schedule, both);
        RUN.queries.forEach(merged::addQuery);
        for (int index = 0; index < 2; index++) {
            Share share = new Share(index, 2, NaiveRun.STARTED_AT);
            long errorMs = index == 0 ? 700 : -12_000;
            Path folder = index == 0 ? first : second;
            Ledger ledger = new Ledger(schedule, folder);
            sent.stream()
                    .filter(one -> share.has(one.request().producer()))
                    .forEach(one ->
                            ledger.addAck(one.request(), one.ack(), one.ack().acceptedAt() + 5 + errorMs));
            addWindows(ledger, window -> share.has(window.query().id()), errorMs);
            ledger.flush();
            merged.addAllFrom(folder, errorMs);
        }

        Delays together =
                Checker.check(RUN.workload, new StormSubject(RUN.workload), merged, NaiveRun.STARTED_AT, RUN.horizon);

        assertThat(merged.findings().examples()).isEmpty();
        assertThat(merged.findings().checked()).isEqualTo(findings.checked());
        assertThat(together.bounded()).isEqualTo(alone.bounded());
    }

    private List<String> shortfalls() {
        return new Measured(run.workload.load(), check(), new Admissions(run.workload.load()), new NodeSamples())
                .usualShortfalls();
    }

    private void assertOneWrong(String how) {
        check();
        assertThat(findings.wrong()).isEqualTo(1);
        assertThat(findings.missing()).isZero();
        assertThat(findings.examples().get(0)).contains(how);
    }

    private Delays check() {
        Ledger ledger = new Ledger(run.workload.schedule(), dir);
        findings = ledger.findings();
        run.queries.forEach(ledger::addQuery);
        sent.forEach(one -> ledger.addAck(one.request(), one.ack(), one.ack().acceptedAt() + 5));
        ledger.flush();
        addWindows(ledger, window -> true, 0);
        more.accept(ledger);
        return Checker.check(run.workload, new StormSubject(run.workload), ledger, NaiveRun.STARTED_AT, run.horizon);
    }

    private void addWindows(Ledger ledger, Predicate<NaiveRun.Window> chosen, long clockErrorMs) {
        windows.stream()
                .filter(chosen)
                .sorted(Comparator.comparingLong(NaiveRun.Window::end))
                .forEach(window -> {
                    int rows = window.values().size()
                            / window.query().kind().columns().size();
                    ledger.addWindow(
                            window.query(),
                            window.end(),
                            window.digest(),
                            rows,
                            false,
                            window.end() + waitMs.applyAsLong(window) + clockErrorMs);
                });
    }
}
