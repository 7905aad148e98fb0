package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.SinkNotes;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Optional;

/**
 * Reads back from an alarm's stored results what a sink has posted lately. So any node can keep the recent raises firing, and can resolve
 * the keys that have cleared. Only the sinks' queue uses what it has read.
 */
final class RecentChanges {
    final KeySet cleared = new KeySet();
    final HeldKeys held;

    private final SinkHost.Context context;
    private final QueryInfo alarm;
    private final AlertTerms terms;
    private final long through;
    private final SinkFeed feed = new SinkFeed(this::take);
    private final ByteWriter kept = new ByteWriter(0);
    /** The raises in later windows are held. */
    private long heldAfter = Long.MAX_VALUE;

    private Rows rows = new Rows(0, Bytes.EMPTY, 0);
    private long windowEnd;
    private boolean isOfAlarm;
    private boolean isOver;

    /** The sink has posted all up to the position, and has cut nothing more. */
    RecentChanges(SinkHost.Context context, QueryInfo alarm, AlertTerms terms, SinkPosition position) {
        this.context = context;
        this.alarm = alarm;
        this.terms = terms;
        held = new HeldKeys(context.memory());
        through = Math.max(position.after(), position.partEnd());
    }

    void start(SinkNotes notes) {
        long now = context.view().time();
        Optional<SinkNotes.Doubt> hold = terms.oldestHold(notes, now);
        heldAfter = hold.map(this::cursorOf).orElse(Long.MAX_VALUE);
        if (hold.filter(each -> each.life() != alarm.startsAt()).isPresent()) {
            // An earlier alarm of the name has raises that are held, and its keys may be of another kind.
            context.queue().post(held::holdAll);
        }
        notes.oldestDoubt(now)
                .ifPresentOrElse(
                        doubt -> context.delivery().passDeleted(alarm.name(), cursorOf(doubt), this::open),
                        () -> isOver = true);
    }

    /** The held raises and the clears, in order, as far as there was room. */
    Bytes rows() {
        return kept.view();
    }

    /** Whether it has all that it will get, once the queue has done its tasks so far. */
    boolean isOver() {
        return isOver;
    }

    long heldBytes() {
        return cleared.heldBytes() + held.heldBytes() + kept.size();
    }

    void close() {
        if (!isOver) {
            onMissing();
        }
        isOver = true;
        feed.close();
    }

    private long cursorOf(SinkNotes.Doubt doubt) {
        return doubt.life() == alarm.startsAt()
                ? doubt.after()
                : SinkPosition.atStartOf(alarm).after();
    }

    private void open(long keptAfter) {
        if (keptAfter > heldAfter) {
            onMissing();
        }
        feed.open(
                context,
                alarm.name(),
                SinkPosition.atStartOf(alarm)
                        .past(keptAfter)
                        .pastNotices(context.view().time()));
    }

    private void onMissing() {
        if (heldAfter != Long.MAX_VALUE) {
            context.queue().post(held::holdAll);
        }
    }

    private void take() {
        List<ResultLine> lines = feed.take();
        if (!isOver) {
            isOver = lines.stream().anyMatch(this::isLast);
            if (lines.stream().anyMatch(ResultLine.Failed.class::isInstance)) {
                onMissing();
            }
            context.queue().run(() -> lines.forEach(this::gather), feed::askForMore);
        }
    }

    private boolean isLast(ResultLine line) {
        return line instanceof ResultLine.Failed
                || line instanceof ResultLine.Ended
                || line instanceof ResultLine.Stopped
                || (line instanceof ResultLine.Window window && window.end() > through)
                || (line instanceof ResultLine.Progress progress && progress.time() >= through);
    }

    private void gather(ResultLine line) {
        if (line instanceof ResultLine.Window window) {
            rows = new Rows(window.query().columnNames().size(), window.rows(), window.moreBytes());
            isOfAlarm = window.query().startsAt() == alarm.startsAt();
            windowEnd = window.end();
        } else if (line instanceof ResultLine.MoreRows more) {
            rows.add(more.rows());
        }
        int keyCount = AlarmRow.keyCountOf(alarm);
        for (Bytes row = rows.next(); row != null; row = rows.next()) {
            if (isOfAlarm && windowEnd <= through) {
                gather(AlarmRow.of(row, keyCount), row);
            }
        }
    }

    private void gather(AlarmRow change, Bytes row) {
        if (change.raises()) {
            if (windowEnd <= heldAfter) {
                return;
            }
            held.add(change.key());
        } else if (cleared.heldBytes() < context.memory().limitBytes()) {
            cleared.add(change.key());
        }
        if (terms.holdsRaises() && kept.size() < context.memory().limitForRecentBytes()) {
            kept.putRaw(row);
        }
    }
}
