package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.sequencer.watermarks.Watermarks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.RefusedLines;
import dev.millrace.records.text.RejectedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells of the rows that a stream lacks because they were rejected, whoever rejected them. Their writer sends the good rows that came with them
 * just afterwards, so the stretch that is told reaches a little ahead. The stream's windows get a weak mark wherever it takes rows in that stretch.
 *
 * <p>A point whose fields came in several bodies is told of in the same way. All its values count, but a stream has it as several rows with NULLs,
 * which may change a count, break a countdown or hide a comparison of two fields. A table joins those rows, but had NULLs between them.
 */
public final class RejectionRule {
    private static final long SECOND_MS = 1_000;
    private static final long LEAST_AHEAD_MS = 500;
    private static final long MOST_AHEAD_MS = 60_000;

    /** A trickle that goes on is told less and less often, each time for this share of how long it has lasted. */
    private static final long AHEAD_PER_LASTED = 10;

    private final ClusterView view;
    private final Watermarks watermarks;
    private final Consumer<Change> make;

    /** The streams that have had rows rejected in the tick that is being made. */
    private final Set<Integer> rejecting = new TreeSet<>();

    /** Those and the others whose windows it marks. */
    private final Set<Integer> marked = new TreeSet<>();

    private final List<Change> continued = new ArrayList<>();

    public RejectionRule(ClusterView view, Watermarks watermarks, Consumer<Change> make) {
        this.view = view;
        this.watermarks = watermarks;
        this.make = make;
    }

    /** For each batch of the tick with this time. */
    public void note(BatchJudge.Verdict verdict, long time) {
        if (!tellsOfRejectedRows()) {
            return;
        }
        int streamId = verdict.batch().streamId();
        boolean isTable = view.catalog().stream(streamId).schema().isTable();
        if (hasRejections(verdict.outcome()) || verdict.continued().length > 0) {
            rejecting.add(streamId);
        }
        if (verdict.continued().length > 0 && isTable) {
            continued.add(new Change.PointsContinued(streamId, verdict.continued()));
        }
        if (verdict.batch().rowCount() > 0) {
            if (time <= view.sourceLosses().lastRejectionOf(streamId).to()) {
                marked.add(streamId);
            }
            StreamInfo meant = streamThatLacksRowsOf(view.catalog().stream(streamId));
            if (meant != null) {
                rejecting.add(meant.id());
            }
        }
    }

    /** Once the view has the tick's batches, and before its watermarks move. */
    public void finishTick() {
        long acceptedAt = view.time() - 1;
        rejecting.forEach(streamId -> tell(streamId, acceptedAt));
        marked.addAll(rejecting);
        marked.forEach(streamId -> mark(view.catalog().stream(streamId), acceptedAt));
        continued.forEach(make);
        continued.clear();
        rejecting.clear();
        marked.clear();
    }

    private static boolean hasRejections(Outcome outcome) {
        return outcome instanceof Outcome.Screened screened
                && screened.refused().stream()
                        .flatMap(request -> request.lines().stream())
                        .anyMatch(lines -> lines.cause() != RefusedLines.Cause.ADDS_FIELDS);
    }

    private boolean tellsOfRejectedRows() {
        return view.follows(Level9.REJECTED_ROWS_ARE_TOLD);
    }

    private @Nullable StreamInfo streamThatLacksRowsOf(StreamInfo companion) {
        StreamInfo stream = RejectedRows.areKeptIn(companion.name(), companion.schema())
                ? view.catalog().stream(RejectedRows.streamOf(companion.name()))
                : null;
        return stream == null || stream.schema().isDerived() ? null : stream;
    }

    private void tell(int streamId, long acceptedAt) {
        Gap last = view.sourceLosses().lastRejectionOf(streamId);
        if (acceptedAt + LEAST_AHEAD_MS > last.to()) {
            long lastedMs = acceptedAt <= last.to() ? acceptedAt - last.from() : 0;
            long to = acceptedAt + Math.min(MOST_AHEAD_MS, LEAST_AHEAD_MS + lastedMs / AHEAD_PER_LASTED);
            make.accept(new Change.RowsRejected(streamId, new Gap(acceptedAt, to + Math.floorMod(-to, SECOND_MS))));
        }
    }

    /** A rejected row's stamp is unknown, so on measured time it could be in any window that is open. */
    private void mark(StreamInfo stream, long acceptedAt) {
        if (!stream.schema().isTable()) {
            long startsBefore = stream.schema().watermark() == null ? 0 : watermarks.completeFrom(stream, false);
            make.accept(new Change.WindowsDoubted(stream.id(), acceptedAt, startsBefore));
        }
    }
}
