package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The subscriber's node has results from the replicas before it has its ticks, as when it wakes from a pause. */
final class NoticeOrderTest {
    private static final String QUERY =
            "CREATE QUERY q AS SELECT SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '0.2' SECOND) GROUP BY window_end";

    private final Rig rig = new Rig(1, 4);
    private final ScriptedNode behind = rig.node(3);
    private Reader reader;

    @BeforeEach
    void subscribe() {
        Schema schema = ((Statement.CreateStream) SqlCompiler.compile("CREATE STREAM s (kw BIGINT)", name -> null)
                        .get(0))
                .schema();
        QueryPlan plan = ((Statement.CreateQuery)
                        SqlCompiler.compile(QUERY, name -> schema).get(0))
                .plan();
        rig.script.change(new Change.StreamCreated(new StreamInfo(0, Name.unquoted("s"), schema, 0, Rig.DAY_MS)));
        rig.script.create("q", Rig.WINDOWS, Rig.DAY_MS, StoredPlan.bare(plan).encode(), 200);
        rig.world.runFor(1_000);
        reader = rig.read(3, List.of("q"), 0L);
        rig.world.runFor(1_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"DELAYED", "LOST", "REJECTED"})
    void noLiveWindowTakesACursorPastANotice(Notice.Cause cause) {
        behind.cutOff = true;
        Gap span = logNotice(cause);
        rig.world.runFor(1_500);

        assertToldAfterResuming(cause, span);
    }

    @Test
    void norDoesAStoredOne() {
        fallBehindTheFeed();
        behind.cutOff = true;
        Gap span = logNotice(Notice.Cause.DELAYED);
        rig.world.runFor(1_200);
        reader.setBlocked(false);
        rig.world.runFor(300);

        assertToldAfterResuming(Notice.Cause.DELAYED, span);
    }

    @Test
    void aNodeThatKnowsEveryNoticeWaitsForNoTick() {
        Gap span = logNotice(Notice.Cause.DELAYED);
        rig.world.runFor(100);
        reader.resetMeasures();
        behind.cutOff = true;
        // As when time is bent in every tick of one second.
        rig.script.change(new Change.RowsDelayed(0, span));
        rig.world.runFor(1_500);
        behind.cutOff = false;
        rig.world.runFor(500);

        assertThat(reader.longestDelayMs).isLessThanOrEqualTo(3);
        reader.assertComplete();
    }

    @Test
    void aNodeThatIsAlwaysBehindTheNewestNoticeStillReadsStoredResults() {
        fallBehindTheFeed();
        behind.lagTicks = 5;
        rig.world.every(Script.TICK_MS, () -> logNotice(Notice.Cause.DELAYED));
        rig.world.runFor(500);
        reader.setBlocked(false);
        rig.world.runFor(5_000);

        reader.assertComplete();
    }

    private void fallBehindTheFeed() {
        reader.setBlocked(true);
        rig.world.runFor(5_000);
    }

    private Gap logNotice(Notice.Cause cause) {
        Gap span = new Gap(rig.time(), rig.time() + 400);
        rig.script.change(
                switch (cause) {
                    case LOST -> new Change.SourceLost(0, span);
                    case REJECTED -> new Change.RowsRejected(0, span);
                    default -> new Change.RowsDelayed(0, span);
                });
        return span;
    }

    private void assertToldAfterResuming(Notice.Cause cause, Gap span) {
        reader.connect(0);
        rig.world.runFor(1_000);

        reader.assertComplete();
        assertThat(reader.linesOf(ResultLine.StreamNotice.class))
                .anyMatch(
                        told -> told.notice().cause() == cause && told.notice().covers(span.from() + 200));
    }
}
