package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.wire.Bytes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends Alertmanager all that an alarm has raised, a piece at a time between the changes, since it forgets what it does not hear again. This
 * also fires what was raised before the sink or is no longer shelved, and resolves what has been shelved. One thread uses it at a time.
 */
final class Refresh {
    static final long EVERY_MS = 30_000;

    /** A raise may have to wait for one piece. */
    private static final int PIECE_BYTES = 64 << 10;
    /** A sink that is further behind refreshes all the same, or its alerts would lapse. */
    private static final long PATIENCE_MS = 60_000;

    private final long begunAt;
    private final boolean resolvesShelved;
    /** A new sink has only just sent the raises since its creation as changes. */
    private final long justSentFrom;
    /** The keys whose changes have been sent since it began. What it has read of them may be older. */
    private final Set<Bytes> changed = new HashSet<>();

    private ResultLine.@Nullable Raised raised;
    private Rows rows = new Rows(0, Bytes.EMPTY, 0);
    private long readAt = Long.MAX_VALUE;

    Refresh(Sink sink, long refreshedAt, long now) {
        begunAt = now;
        resolvesShelved = sink.shelvedAt() > refreshedAt;
        justSentFrom = now - sink.createdAt() < EVERY_MS && sink.shelvedAt() == 0 && refreshedAt == 0
                ? sink.createdAt()
                : Long.MAX_VALUE;
    }

    long begunAt() {
        return begunAt;
    }

    void noteChange(Bytes key) {
        changed.add(Bytes.of(key.toArray()));
    }

    /** An alarm that has stopped, or is not yet the sink's, has nothing to send. */
    void onRead(ResultLine answer, long life, long time) {
        readAt = time;
        if (answer instanceof ResultLine.Raised keys && keys.query().startsAt() == life) {
            raised = keys;
            rows = new Rows(keys.query().columnNames().size(), keys.keys().rows(), 0);
        }
    }

    /** Whether the changes that led to what it read have been sent, so that it overtakes none. */
    boolean mayFollow(SinkPosition sent, long now) {
        return sent.logTime() >= readAt
                || (raised != null && sent.after() > raised.asOf())
                || now - readAt > PATIENCE_MS;
    }

    long heldBytes() {
        return raised == null ? 0 : raised.keys().rows().length();
    }

    /** Null once all has been given. */
    @Nullable
    Bytes nextPiece(Shelves shelves, long time) {
        if (raised == null) {
            return null;
        }
        AlertsBody body = new AlertsBody(time);
        body.beginRows(raised.query(), raised.keys().gap());
        while (!rows.areSpent() && body.length() < PIECE_BYTES) {
            Bytes row = Objects.requireNonNull(rows.next());
            AlarmRow raise = AlarmRow.of(row, AlarmRow.keyCountOf(raised.query()));
            Bytes key = raise.key();
            if (shelves.until(key) > begunAt) {
                if (resolvesShelved) {
                    body.addShelved(row, shelves.until(key));
                }
            } else if (!changed.contains(key) && (raise.at() < justSentFrom || raise.at() > readAt)) {
                body.addRow(row);
            }
        }
        return body.isEmpty() ? null : body.finish();
    }
}
