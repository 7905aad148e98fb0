package dev.millrace.cluster.definitions;

import dev.millrace.cluster.ticks.LayerWait;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Holds a request until the windows that had closed before it have reached the readers that it drops, and the alarms that it gives orders to. */
final class ClosedWindows {
    private static final long DROP_PATIENCE_MS = Arrears.FORGIVEN_MS + 1_000;

    /** About how many ticks a request takes to reach the sequencer, with some to spare. */
    private static final int TICKS_ON_THE_WAY = 4;

    private final Ticks ticks;
    private final Drops drops;
    private final List<Name> alarms = new ArrayList<>();
    private final Consumer<MillraceException> otherwise;

    /** Safe on any thread. */
    ClosedWindows(Ticks ticks, List<Statement> statements, Consumer<MillraceException> otherwise) {
        this.ticks = ticks;
        this.otherwise = otherwise;
        drops = new Drops(statements);
        for (Statement statement : statements) {
            if (statement instanceof Statement.HandleAlarm handle) {
                alarms.add(handle.name());
            } else if (statement instanceof Statement.CreateQuery create
                    && create.replaces()
                    && create.derived() != null
                    && create.plan() instanceof QueryPlan.Alarm) {
                alarms.add(create.name());
            }
        }
    }

    /** Gives what to run on the loop. */
    Runnable before(Runnable submit) {
        if (drops.isEmpty() && alarms.isEmpty()) {
            return submit;
        }
        return () -> ticks.answerAfterFreshTick(
                () -> new LayerWait(ticks, orderedAlarms()).orFail(() -> awaitDropped(submit), otherwise), otherwise);
    }

    private List<QueryInfo> orderedAlarms() {
        return alarms.stream()
                .flatMap(name -> ticks.view().catalog().lives(name).stream())
                .toList();
    }

    /**
     * A reader that does not catch up is dropped all the same, and ends in an error. The others wait once more, for any window that would
     * close while the request is on its way. One that closes even so is behind the reader's {@code ends_at}.
     */
    private void awaitDropped(Runnable submit) {
        List<QueryInfo> readers = drops.readers(ticks.view());
        LayerWait.beforeDrop(ticks, readers, 0, DROP_PATIENCE_MS)
                .await(
                        behind -> {
                            long aheadMs = TICKS_ON_THE_WAY * ticks.view().tickPeriodMs();
                            LayerWait.beforeDrop(
                                            ticks, behind.isEmpty() ? readers : List.of(), aheadMs, aheadMs + 1_000)
                                    .await(unused -> submit.run(), otherwise);
                        },
                        otherwise);
    }
}
