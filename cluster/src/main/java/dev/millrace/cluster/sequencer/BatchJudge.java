package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a durable batch's requests go into the log. Repeats, and those whose condition fails, are left out. */
final class BatchJudge {
    private final ClusterView view;
    private final Registry registry;
    private final ProducerTable producers;
    private final Conditions conditions;

    BatchJudge(ClusterView view, Registry registry, ProducerTable producers, Conditions conditions) {
        this.view = view;
        this.registry = registry;
        this.producers = producers;
        this.conditions = conditions;
    }

    /** Why a batch that was read with an earlier view of its stream cannot be taken, if so. */
    Outcome.@Nullable Refused outdated(Submission.DurableBatch batch) {
        StreamInfo stream = view.catalog().stream(batch.streamId());
        StreamInfo named = view.catalog().stream(stream.name());
        if (named == null) {
            return new Outcome.Refused(
                    ErrorCode.UNKNOWN_STREAM,
                    "there is no stream named " + stream.name().written());
        }
        boolean mayLackValues = stream.schema().ignoresUnknownFields()
                && batch.schemaVersion() < stream.schema().version();
        return named.id() != stream.id() || mayLackValues
                ? new Outcome.Refused(
                        ErrorCode.UNAVAILABLE, stream.name().written() + " changed meanwhile; nothing was applied")
                : null;
    }

    /** Gives the batch as the tick will name it, and adds the requests that it leaves out to {@code exceptions}. */
    TickBatch log(Submission.DurableBatch batch, long time, long firstOffset, List<Outcome.LeftOut> exceptions) {
        IntArrayList skipped = new IntArrayList();
        int row = 0;
        int counted = 0;
        long watermark = registry.watermarks().inForce(batch.streamId(), time - 1);
        for (int i = 0; i < batch.requests().size(); i++) {
            Submission.Request request = batch.requests().get(i);
            Outcome.LeftOut exception = check(request, i, batch.streamId(), time, firstOffset + counted, watermark);
            if (exception == null) {
                counted += request.rowCount();
                registry.watermarks().observe(batch.streamId(), request.stamps());
            } else {
                exceptions.add(exception);
                if (request.rowCount() > 0) {
                    skipped.add(row);
                    skipped.add(row + request.rowCount());
                }
            }
            row += request.rowCount();
        }
        int laneMask = counted == 0 ? 0 : registry.laneMask(batch.streamId());
        return new TickBatch(
                batch.id(),
                batch.streamId(),
                batch.holders(),
                firstOffset,
                counted,
                skipped.toIntArray(),
                laneMask,
                watermark);
    }

    private Outcome.@Nullable LeftOut check(
            Submission.Request request, int index, int streamId, long time, long offset, long watermark) {
        ProducerNumber number = request.number();
        if (number == null) {
            return null;
        }
        // The same rows for another stream are other content.
        long digest = request.digest() + streamId;
        Condition condition = number.condition();
        boolean numbered = condition == null || condition instanceof Condition.Move;
        ProducerTable.Lookup lookup = numbered ? producers.lookUp(number, digest, time) : ProducerTable.NEW;
        if (condition != null && lookup instanceof ProducerTable.Lookup.New) {
            lookup = conditions.judge(condition, streamId, time, offset);
        }
        if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
            return new Outcome.LeftOut(index, repeat.records(), repeat.watermark(), null);
        } else if (lookup instanceof ProducerTable.Lookup.Refusal refusal) {
            return new Outcome.LeftOut(index, null, 0, refusal.refused());
        }
        if (numbered) {
            producers.rememberRecords(number, digest, request.rowCount(), time, offset, watermark);
        }
        return null;
    }
}
