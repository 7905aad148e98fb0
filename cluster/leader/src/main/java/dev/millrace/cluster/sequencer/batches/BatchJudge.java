package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.sequencer.watermarks.StatedSources;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a durable batch's rows go into the log. Repeats, and requests whose condition fails, are left out. */
public final class BatchJudge {
    /**
     * The batch as the tick will name it, and what its entry node is told.
     *
     * @param continued the offsets of the rows that add fields to earlier rows' points
     */
    public record Verdict(TickBatch batch, Outcome outcome, long[] continued) {}

    /** What the leader is known to have made of a request. */
    private enum Ruling {
        NONE,
        TAKEN,
        LEFT_OUT
    }

    private final ClusterView view;
    private final Registry registry;
    private final ProducerTable producers;
    private final Conditions conditions;
    private final DerivedRule derived;

    public BatchJudge(
            ClusterView view, Registry registry, ProducerTable producers, Conditions conditions, DerivedRule derived) {
        this.derived = derived;
        this.view = view;
        this.registry = registry;
        this.producers = producers;
        this.conditions = conditions;
    }

    /** Why a batch that was read with an earlier view of its stream cannot be taken, if so. */
    public Outcome.@Nullable Refused outdated(Submission.DurableBatch batch) {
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

    /** Null unless the leader has {@linkplain Decision.RowsAllowed allowed} the stream no rows from this offset on. */
    public Outcome.@Nullable Refused refusalPast(List<Decision> decisions, Submission.DurableBatch batch, long offset) {
        for (Decision decision : decisions) {
            if (decision instanceof Decision.RowsAllowed allowed
                    && allowed.streamId() == batch.streamId()
                    && offset >= allowed.beforeOffset()
                    && batch.requests().stream().anyMatch(request -> request.rowCount() > 0)) {
                return new Outcome.Refused(
                        ErrorCode.OVERLOADED,
                        "the windows on the measured time of "
                                + view.catalog().stream(batch.streamId()).name().written()
                                + " may have no room for more rows yet; nothing was applied");
            }
        }
        return null;
    }

    /** {@code recorded} is the batch as a leader of release 0.6.0 logged it, if that may have trimmed other producers than this voter. */
    public Verdict log(Submission.DurableBatch batch, long time, long firstOffset, @Nullable TickBatch recorded) {
        List<Outcome.LeftOut> exceptions = new ArrayList<>();
        IntArrayList skipped = new IntArrayList();
        IntArrayList repeats = new IntArrayList();
        List<Outcome.RefusedIn> refused = new ArrayList<>();
        LongArrayList continued = new LongArrayList();
        SeriesRule.Target target = SeriesRule.Target.of(view.catalog().stream(batch.streamId()), view);
        SeriesRule.Moment now = SeriesRule.Moment.at(time, view);
        int row = 0;
        int counted = 0;
        boolean isDerived = view.derived().get(batch.streamId()) != null;
        long watermark = registry.watermarks().inForce(batch.streamId(), time - 1);
        for (int i = 0; i < batch.requests().size(); i++) {
            Submission.Request request = batch.requests().get(i);
            int taken = request.rowCount();
            Sifting sifting = (isDerived || request.number() == null) ? null : sift(request.number(), target, now);
            if (sifting != null) {
                if (!sifting.refused().isEmpty()) {
                    refused.add(new Outcome.RefusedIn(i, sifting.refused()));
                }
                for (int place : sifting.continued().toIntArray()) {
                    continued.add(firstOffset + counted + place);
                }
                IntList known = sifting.rows();
                for (int pair = 0; pair < known.size(); pair += 2) {
                    IntList range = IntList.of(row + known.getInt(pair), row + known.getInt(pair + 1));
                    taken -= range.getInt(1) - range.getInt(0);
                    skipped.addAll(range);
                    repeats.addAll(range);
                }
            } else {
                Outcome.LeftOut exception = check(
                        request,
                        i,
                        batch.streamId(),
                        time,
                        firstOffset + counted,
                        watermark,
                        rulingOn(request, row, recorded));
                if (exception != null) {
                    exceptions.add(exception);
                    taken = 0;
                    if (request.rowCount() > 0) {
                        skipped.addAll(IntList.of(row, row + request.rowCount()));
                    }
                } else if (taken > 0 && target.isTable() && view.follows(Level7.CHANGED_TABLE_ROWS_ARE_NOTED)) {
                    conditions.series().noteUnseenRows(batch.streamId(), now);
                }
            }
            if (taken > 0 && request.stamps() != null) {
                StampSummary stamps = sifting != null
                                && request.number() != null
                                && request.number().condition() instanceof Condition.StampedPoints stamped
                        ? sifting.narrow(request.stamps(), stamped.stamps())
                        : request.stamps();
                registry.watermarks()
                        .observe(batch.streamId(), Sender.producerOf(request.number()), stamps.ofAtMost(taken));
            }
            counted += taken;
            row += request.rowCount();
        }
        int laneMask = counted == 0 ? 0 : registry.laneMask(batch.streamId());
        Outcome.Logged logged = new Outcome.Logged(time - 1, firstOffset, watermark, exceptions);
        return new Verdict(
                new TickBatch(
                        batch.id(),
                        batch.streamId(),
                        batch.holders(),
                        firstOffset,
                        counted,
                        skipped.toIntArray(),
                        laneMask,
                        watermark),
                outcomeOf(logged, repeats, refused),
                continued.toLongArray());
    }

    /** Null if the request has no points, or is refused for its writer's number. */
    private @Nullable Sifting sift(ProducerNumber number, SeriesRule.Target target, SeriesRule.Moment now) {
        Condition.SeriesPoints points = numberedPointsOf(number);
        if (points == null) {
            return conditions.sift(number.condition(), target, now);
        }
        long digest = digestFor(target.streamId(), points.bodyDigest());
        ProducerTable.Lookup lookup = producers.lookUp(number, digest, now.time());
        if (lookup instanceof ProducerTable.Lookup.Refusal) {
            return null;
        } else if (lookup instanceof ProducerTable.Lookup.Repeat) {
            // Its lines with stamps are judged again, since the first reply may have named some that were never dealt
            // with.
            return conditions.sift(points, SeriesRule.Unstamped.REPEATED, target, now);
        }
        producers.rememberRecords(number, digest, points.rowCount(), now.time(), 0, 0);
        long ruleBeganAt = view.rulesChangedAt(Level10.POINTS_GO_BY_THEIR_WRITERS_NUMBERS);
        boolean mayBeOlderThanRule = view.catalog().stream(target.streamId()).createdAt() <= ruleBeganAt
                && now.time() - ruleBeganAt <= Limits.REMEMBERED_POINTS_MS;
        return conditions.sift(
                points, mayBeOlderThanRule ? SeriesRule.Unstamped.UNKNOWN : SeriesRule.Unstamped.NEW, target, now);
    }

    private Condition.@Nullable SeriesPoints numberedPointsOf(ProducerNumber number) {
        return view.follows(Level10.POINTS_GO_BY_THEIR_WRITERS_NUMBERS) ? number.numberedPoints() : null;
    }

    private static Outcome outcomeOf(Outcome.Logged logged, IntList leftOut, List<Outcome.RefusedIn> refused) {
        if (leftOut.isEmpty()) {
            return logged;
        }
        Outcome.Sifted sifted = new Outcome.Sifted(logged, leftOut.toIntArray());
        return refused.isEmpty() ? sifted : new Outcome.Screened(sifted, refused);
    }

    /** As a batch that has only this request, if that was applied before. Otherwise it never will be. */
    public Outcome recall(Submission.Recall request, long time) {
        if (!request.number().goesByNumber()) {
            return new Outcome.Done();
        }
        long digest = digestFor(request.streamId(), request.digest());
        ProducerTable.Lookup lookup = producers.lookUp(request.number(), digest, time);
        if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
            return new Outcome.Logged(time - 1, 0, repeat.watermark(), List.of(leftOut(0, repeat)));
        }
        if (lookup instanceof ProducerTable.Lookup.New && view.follows(Level6.REFUSALS_FOR_ROOM_ARE_REMEMBERED)) {
            producers.rememberNoRoom(request.number(), digest, time);
        }
        return new Outcome.Done();
    }

    /** The same rows for another stream are other content. */
    private static long digestFor(int streamId, long digest) {
        return digest + streamId;
    }

    private static Outcome.LeftOut leftOut(int index, ProducerTable.Lookup.Repeat repeat) {
        return new Outcome.LeftOut(index, Outcome.FirstReply.of(repeat.records()), repeat.watermark(), null);
    }

    private Ruling rulingOn(Submission.Request request, int firstRow, @Nullable TickBatch recorded) {
        if (recorded == null
                || request.rowCount() == 0
                || request.number() == null
                || !producers.dependsOnTrim(request.number())) {
            return Ruling.NONE;
        }
        return recorded.skips(firstRow) ? Ruling.LEFT_OUT : Ruling.TAKEN;
    }

    private Outcome.@Nullable LeftOut check(
            Submission.Request request,
            int index,
            int streamId,
            long time,
            long offset,
            long watermark,
            Ruling ruling) {
        ProducerNumber number = request.number();
        if (view.derived().get(streamId) != null || (number != null && number.piece() != null)) {
            Outcome.Refused refusal = derived.judge(streamId, number);
            return refusal == null ? null : new Outcome.LeftOut(index, null, 0, refusal);
        }
        if (number == null) {
            return null;
        }
        Condition.SeriesPoints points = numberedPointsOf(number);
        long digest = digestFor(streamId, points == null ? request.digest() : points.bodyDigest());
        Condition condition = number.condition();
        boolean numbered = number.goesByNumber() || points != null;
        ProducerTable.Lookup lookup = numbered ? producers.lookUp(number, digest, time) : ProducerTable.NEW;
        if (ruling == Ruling.TAKEN) {
            lookup = ProducerTable.NEW;
        } else if (ruling == Ruling.LEFT_OUT && lookup instanceof ProducerTable.Lookup.New) {
            lookup = ProducerTable.tooOld(number);
        }
        if (condition instanceof Condition.After after) {
            if (ruling == Ruling.NONE
                    && lookup instanceof ProducerTable.Lookup.New
                    && !producers.isPast(number.producerId(), after.sequence())) {
                MillraceException early = number.outOfOrder();
                return new Outcome.LeftOut(index, null, 0, new Outcome.Refused(early.code(), early.getMessage()));
            }
            condition = after.rest();
        }
        if (condition instanceof Condition.Stated stated) {
            lookup = judgeStated(number.producerId(), stated, lookup, streamId, time, offset);
        } else if (condition != null && lookup instanceof ProducerTable.Lookup.New) {
            lookup = conditions.judge(condition, streamId, time, offset);
        }
        if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
            return leftOut(index, repeat);
        } else if (lookup instanceof ProducerTable.Lookup.Refusal refusal) {
            return new Outcome.LeftOut(index, null, 0, refusal.refused());
        }
        if (numbered) {
            producers.rememberRecords(number, digest, request.rowCount(), time, offset, watermark);
        }
        return null;
    }

    private ProducerTable.Lookup judgeStated(
            String producerId,
            Condition.Stated stated,
            ProducerTable.Lookup byNumber,
            int streamId,
            long time,
            long offset) {
        StatedSources sources = registry.watermarks().sources();
        ProducerTable.Lookup lookup = byNumber;
        if (lookup instanceof ProducerTable.Lookup.New) {
            Outcome.Refused noRoom = sources.refusalOf(streamId, producerId, stated);
            if (noRoom != null) {
                lookup = new ProducerTable.Lookup.Refusal(noRoom);
            } else if (stated.move() != null) {
                lookup = conditions.judge(stated.move(), streamId, time, offset);
            }
        }
        if (!(lookup instanceof ProducerTable.Lookup.Refusal)) {
            sources.note(streamId, producerId, stated, lookup instanceof ProducerTable.Lookup.Repeat, time);
        }
        if (stated.through().isEnd() && lookup instanceof ProducerTable.Lookup.New) {
            registry.watermarks().noteEnd(streamId, ProducerNumber.hashOf(producerId));
        }
        return lookup;
    }
}
