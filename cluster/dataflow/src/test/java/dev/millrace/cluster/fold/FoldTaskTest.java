package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.Overflow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoldTaskTest {
    private static final long SECOND = 1_000_000;
    private static final long LIMIT = 1 << 20;
    private static final String WINDOWS = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final Schema SCHEMA = ((Statement.CreateStream)
                    SqlCompiler.compile("CREATE STREAM s (k BIGINT)", name -> null)
                            .get(0))
            .schema();

    private final Workbench bench = new Workbench(ClusterView.PARTITIONS, 4, (work, amount) -> {});
    private final List<LanePartial> sent = new ArrayList<>();
    private long queryCount;
    private long nextKey;
    private long presentTime;
    private long tickPeriodMs;
    private double spareShare = 1;
    private FoldTask.Sending sending = FoldTask.Sending.EARLY;

    @Test
    void livePartialsStayOpenUntilTheirEpochsEndAndAlertsGoFirst() {
        add("SELECT COUNT(*)" + WINDOWS);
        add("SELECT k FROM s");
        run(false, SECOND + 6, batch(5, 10));
        assertThat(summary()).containsExactly("ALERTS [5]");

        run(false, SECOND + 1000, batch(999, 10));
        assertThat(summary()).containsExactly("ALERTS [5]", "ALERTS [999]", "WHOLE_SECONDS [5, 999]");
        assertThat(sent)
                .allMatch(partial -> !partial.spare() && partial.pieces().size() == ClusterView.PARTITIONS);
    }

    @Test
    void aRerunLeavesTheLivePartialsAlone() {
        add("SELECT COUNT(*)" + WINDOWS);
        run(false, SECOND, batch(1, 10));
        run(true, SECOND + 1000, batch(2, 10));
        assertThat(summary()).containsExactly("ALERTS [2]", "WHOLE_SECONDS [2]");
        assertThat(sent).allMatch(LanePartial::spare);
        assertThat(bench.live).hasSize(2);
    }

    @Test
    void aPartialThatHoldsManyBytesIsSentEarly() {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        run(false, SECOND, batch(1, 10_000), batch(2, 10_000), batch(3, 10));
        assertThat(summary()).contains("WHOLE_SECONDS [1, 2]").doesNotContain("WHOLE_SECONDS [3]");
    }

    @Test
    void aPartialThatHoldsMuchWorkIsSentEarly() {
        foldMuchWork();
        assertThat(summary()).contains("WHOLE_SECONDS [1, 2, 3, 4]");
    }

    @Test
    void butNotByANodeThatIsBehind() {
        presentTime = SECOND + 1000;
        foldMuchWork();
        assertThat(summary()).noneMatch(partial -> partial.startsWith("WHOLE"));
    }

    @Test
    void norByOneWhoseCoresAreFull() {
        sending = FoldTask.Sending.SPARING;
        foldMuchWork();
        assertThat(summary()).noneMatch(partial -> partial.startsWith("WHOLE"));
    }

    @Test
    void andLaterByOneWhoseCoresAreFilling() {
        spareShare = 0.6;
        foldMuchWork();
        assertThat(summary()).contains("WHOLE_SECONDS [1, 2, 3, 4, 5, 6, 7]");
    }

    @Test
    void aShadowedSecondIsCutWhereItsTailBeginsWhicheverTicksCome() {
        sending = FoldTask.Sending.SHADOWED;
        add("SELECT COUNT(*)" + WINDOWS);
        run(false, SECOND + 6, batch(5, 10));
        run(false, SECOND + 931, batch(899, 10), batch(900, 10), batch(930, 10));
        run(false, SECOND + 1000, batch(999, 10));
        assertThat(summary())
                .filteredOn(partial -> partial.startsWith("WHOLE"))
                .containsExactly("WHOLE_SECONDS [5, 899]", "WHOLE_SECONDS [900, 930, 999]");
    }

    @Test
    void aShadowKeepsEachEntryNodesBatchesApart() {
        sending = FoldTask.Sending.AS_SHADOW;
        add("SELECT COUNT(*)" + WINDOWS);
        run(false, SECOND + 1000, batch(910, 10), enteredAt(1, batch(920, 10)), batch(930, 10));
        assertThat(summary())
                .filteredOn(partial -> partial.startsWith("WHOLE"))
                .containsExactly("WHOLE_SECONDS [910, 930]", "WHOLE_SECONDS [920]");
    }

    private static FoldTask.Input enteredAt(int node, FoldTask.Input input) {
        input.ref().batch().holders()[0] = node;
        return input;
    }

    private void foldMuchWork() {
        add("SELECT COUNT(*)" + WINDOWS);
        Bytes rows = batch(0, 500_000).rows().rows();
        for (int tick = 1; tick <= 7; tick++) {
            run(
                    false,
                    SECOND,
                    new FoldTask.Input(
                            refAt(tick, 500_000),
                            new LoggedRows(0, SCHEMA, SECOND + tick, 0, rows, new int[0]),
                            Tables.NONE));
        }
    }

    @Test
    void theBulkOfALargePartialGoesAheadOfItsEpochsEndOnce() {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        run(false, SECOND + 1000, batch(999, 14_000));
        sent.clear();

        run(false, SECOND + 1501, batch(1500, 10));
        run(false, SECOND + 1998, batch(1997, 10));
        run(false, SECOND + 1999, batch(1998, 10));
        run(false, SECOND + 2000, batch(1999, 10));
        assertThat(summary())
                .filteredOn(partial -> partial.startsWith("WHOLE"))
                .containsExactly("WHOLE_SECONDS [1500, 1997]", "WHOLE_SECONDS [1998, 1999]");
    }

    @ParameterizedTest
    @CsvSource({"100, 2", "4000, 1"})
    void andAgainOnlyIfThatLeftMuchLessForTheEnd(int lastRows, int nextPartials) {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        run(false, SECOND + 1000, batch(999, 14_000));
        for (int end = 2000; end <= 3000; end += 1000) {
            sent.clear();
            run(false, SECOND + end - 2, batch(end - 3, 4000));
            run(false, SECOND + end, batch(end - 1, lastRows));
        }
        assertThat(summary()).filteredOn(partial -> partial.startsWith("WHOLE")).hasSize(nextPartials);
    }

    @Test
    void aPartialGoesAtTheLastTickBeforeItsEpochsEnd() {
        tickPeriodMs = 10;
        add("SELECT COUNT(*)" + WINDOWS);
        run(false, SECOND + 981, batch(980, 10));
        assertThat(summary()).noneMatch(partial -> partial.startsWith("WHOLE"));

        run(false, SECOND + 991, batch(990, 10));
        assertThat(summary()).contains("WHOLE_SECONDS [980, 990]");
    }

    @Test
    void whatIsDueGoesBeforeTheNextEpochsBatchesAreFolded() {
        add("SELECT COUNT(*)" + WINDOWS);
        run(false, SECOND + 6, batch(5, 10));
        run(false, SECOND + 1001, batch(1000, 10));
        assertThat(summary()).containsSubsequence("WHOLE_SECONDS [5]", "ALERTS [1000]");
    }

    @Test
    void aBatchThatFitsAloneBlamesNobodyForWhatItJoined() {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        FoldTask task = run(false, SECOND + 1000, batch(1, 10_000), batch(2, 30_000));
        assertThat(task.outgrew).isNull();
        assertThat(summary()).contains("WHOLE_SECONDS [2]");
        assertThat(abandoned(task, Lane.WHOLE_SECONDS)).containsExactly(1L);
    }

    @Test
    void aBatchThatCannotFitGivesUpTheJobAndSaysHowLargeItWouldBe() {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        FoldTask task = run(false, SECOND + 1000, batch(1, 320_000), batch(2, 10));
        assertThat(sent).isEmpty();
        assertThat(abandoned(task, Lane.WHOLE_SECONDS)).containsExactly(1L, 2L);
        assertThat(task.outgrew.overflow().loads()).singleElement().returns(new long[] {0}, Overflow.Load::queryIds);
        assertThat(task.outgrew.growth()).isBetween(8.0, 10.0);
    }

    @Test
    void aBatchThatWasInHandBehindAnOverflowIsLeftToARerun() {
        add("SELECT k, COUNT(*)" + WINDOWS + ", k");
        run(false, SECOND, batch(1, 320_000));
        FoldTask task = run(false, SECOND + 1000, batch(2, 10));
        assertThat(sent).isEmpty();
        assertThat(task.outgrew).isNull();
        assertThat(abandoned(task, Lane.WHOLE_SECONDS)).containsExactly(2L);
    }

    private void add(String select) {
        QueryPlan plan = ((Statement.CreateQuery) SqlCompiler.compile("CREATE QUERY q AS " + select, name -> SCHEMA)
                        .get(0))
                .plan();
        byte[] encoded = Codec.of(QueryPlan.class).encode(plan).toArray();
        bench.graph.add(new RegisteredQuery(queryCount++, 0, Lane.of(plan), 0, 0, encoded));
    }

    /** In the shortest steps that there are. */
    private FoldTask run(boolean spare, long closedThrough, FoldTask.Input... inputs) {
        FoldLimits limits = new FoldLimits(LIMIT, true, 0, FoldLimits.UNTIMED, () -> false);
        FoldTask task = new FoldTask(
                List.of(inputs),
                new FoldTask.Orders(Scope.FOUNDING, spare, closedThrough, 0, limits, LIMIT / 2, 0),
                sent::add);
        task.presentTime = presentTime;
        task.tickPeriodMs = tickPeriodMs;
        task.sending = sending;
        task.spareShare = spareShare;
        for (boolean done = false; !done; ) {
            done = task.advance(bench, 1);
        }
        return task;
    }

    /** Its tick's index is how far into the second it is, and its keys are new. */
    private FoldTask.Input batch(long tick, int rows) {
        RowsWriter writer = new RowsWriter(SCHEMA.types());
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, 100 * nextKey++);
            writer.endRow();
        }
        LoggedRows logged =
                new LoggedRows(0, SCHEMA, SECOND + tick, 0, writer.finish().bytes(), new int[0]);
        return new FoldTask.Input(refAt(tick, rows), logged, Tables.NONE);
    }

    private static BatchRef refAt(long tick, int rows) {
        int lanes = TickBatch.bitOf(Lane.ALERTS) | TickBatch.bitOf(Lane.WHOLE_SECONDS);
        return new BatchRef(
                tick, 0, SECOND + tick, new TickBatch(new BatchId(0, tick), 0, new int[1], 0, rows, new int[0], lanes));
    }

    private List<String> summary() {
        return sent.stream()
                .map(partial ->
                        partial.lane() + " " + ticksOf(partial.covered()).toList())
                .toList();
    }

    private static List<Long> abandoned(FoldTask task, Lane lane) {
        return task.abandoned.stream()
                .filter(abandoned -> abandoned.lane() == lane)
                .flatMap(abandoned -> ticksOf(abandoned.keys()))
                .toList();
    }

    private static Stream<Long> ticksOf(long[] keys) {
        return Arrays.stream(keys).map(BatchRef::tickIndexOf).boxed();
    }
}
