package dev.millrace.connector;

import dev.millrace.records.Ack;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Counts the messages that were rejected or came late, for the operator's log, and has {@link UnfilledColumns} checked. */
public final class Shortfall {
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Target target;
    private long late;
    private long rejected;
    private boolean hasUncheckedRows;
    private long reportedAtNanos = System.nanoTime();

    public Shortfall(Target target) {
        this.target = target;
    }

    public void onRows(Ack ack) {
        late += Objects.requireNonNullElse(ack.late(), 0);
        hasUncheckedRows |= ack.accepted() > 0;
    }

    public void onRejected(int count) {
        rejected += count;
    }

    /** It says nothing if it has just done so. */
    public void report(Consumer<String> log) {
        if (System.nanoTime() - reportedAtNanos < REPORT_NANOS) {
            return;
        }
        if (late > 0) {
            log.accept(late + " rows were too late for windows on measured time. They are in " + target.rows().stream()
                    + "_late");
        }
        if (rejected > 0) {
            log.accept(
                    rejected + " messages gave no row. They are in " + target.rejectedStream() + ", with the reasons");
        }
        hasUncheckedRows = hasUncheckedRows && !target.unfilled().check(log);
        late = 0;
        rejected = 0;
        reportedAtNanos = System.nanoTime();
    }
}
