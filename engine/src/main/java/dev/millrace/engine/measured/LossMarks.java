package dev.millrace.engine.measured;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.WeakMarks;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.window.Shard;
import dev.millrace.records.Watermark;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;

/** Marks the windows of a {@link MeasuredStream} that may lack rows, and has their losses told. */
final class LossMarks {
    /**
     * Which marks are of no concern to a query that began after the last loss, since it could not have had those records.
     *
     * @param othersBefore the windows that start before this have marks for other causes, which do concern it
     */
    record LastLoss(int streamId, long acceptedAt, long othersBefore) {}

    private record Missed(long queryId, Gap stamps) {}

    private static final long NO_LOSS = Long.MAX_VALUE;

    private final Watermark rule;
    private final RuleChange rules;
    private final Shard inner;
    private final Long2ObjectMap<MeasuredQuery> queries;

    /** By when, the start before which the windows that are open then get a mark. */
    private final NavigableMap<Long, Long> marks = new TreeMap<>();

    /** The same for weak marks. */
    private final NavigableMap<Long, Long> weakMarks = new TreeMap<>();

    /** The same for those that are told of a loss. Each is among the marks or the weak ones too. */
    private final Map<Long, Long> losses = new TreeMap<>();

    private final PriorityQueue<Missed> missed =
            new PriorityQueue<>(Comparator.comparingLong(each -> each.stamps.from()));
    private LastLoss lastLoss;

    LossMarks(int streamId, Watermark rule, RuleChange rules, Shard inner, Long2ObjectMap<MeasuredQuery> queries) {
        this.rule = rule;
        this.rules = rules;
        this.inner = inner;
        this.queries = queries;
        lastLoss = new LastLoss(streamId, NO_LOSS, Long.MIN_VALUE + 1);
    }

    /** The lost stamps are unknown, so this marks every open window that a row which was not late could have reached. */
    void markLoss(Gap accepted, long watermark) {
        long acceptedAt = accepted.from();
        inner.markWindows(new Gap(Long.MIN_VALUE, accepted.to() + rule.maxAheadMs()));
        if (rules.appliesToRecord(Level5.NEW_QUERIES_LEARN_OF_THE_LAST_LOSS, accepted.to())) {
            note(new LastLoss(lastLoss.streamId, accepted.to() - 1, lastLoss.othersBefore));
        }
        // Release 0.2.0 told only of the start of a long loss.
        long lastAcceptedAt = rules.appliesToRecord(Level3.LONG_LOSSES_ARE_TOLD_WHOLE, accepted.to())
                ? accepted.to() - 1
                : acceptedAt;
        boolean joins = lastAcceptedAt > acceptedAt && !rule.followsData();
        tell(
                accepted.to() - 1,
                watermark,
                joins ? rule.behind(lastAcceptedAt) : watermark,
                lastAcceptedAt + rule.maxAheadMs());
    }

    LastLoss lastLoss() {
        return lastLoss;
    }

    void note(LastLoss loss) {
        lastLoss = loss;
        if (loss.acceptedAt != NO_LOSS) {
            Gaps others = new Gaps();
            others.add(new Gap(Long.MIN_VALUE, loss.othersBefore));
            inner.spareFromGaps(this::beganAfterLoss, others);
        }
    }

    void markMissed(long queryId, List<Gap> stamps) {
        inner.markMissed(queryId, stamps);
        stamps.forEach(span -> missed.add(new Missed(queryId, span)));
    }

    void markOpenWindowsLost(long time, long startsBefore) {
        markOpenWindows(time, startsBefore);
        losses.merge(time, startsBefore, Math::max);
    }

    void markOpenWindows(long time, long startsBefore) {
        marks.merge(time, startsBefore, Math::max);
    }

    /** No tick passes a weak mark on to the layers above, so a reader of results must give a line for it. */
    void doubtOpenWindows(long time, long startsBefore) {
        weakMarks.merge(time, startsBefore, Math::max);
        if (rule.isDerived()) {
            losses.merge(time, startsBefore, Math::max);
        }
    }

    /** Of the marks that have yet to be made. */
    long firstTime() {
        return Math.min(firstTimeOf(marks), firstTimeOf(weakMarks));
    }

    /** The watermark is where it was at that time. */
    void makeFirst(long watermark) {
        long time = firstTime();
        Optional.ofNullable(marks.remove(time)).ifPresent(startsBefore -> markWindows(time, startsBefore));
        Optional.ofNullable(weakMarks.remove(time))
                .ifPresent(
                        startsBefore -> inner.markWeakly(WeakMarks.ANY_STREAM, new Gap(Long.MIN_VALUE, startsBefore)));
        Optional.ofNullable(losses.remove(time))
                .ifPresent(startsBefore -> tell(time, watermark, watermark, startsBefore - 1));
    }

    /** No loss of open windows is told by an advance to an earlier time. */
    long nextLossDue() {
        return losses.isEmpty() ? Long.MAX_VALUE : firstTime() + 1;
    }

    /** No missed stamp is told of by an earlier watermark. */
    long nextMissedEnd() {
        return missed.isEmpty() ? Long.MAX_VALUE : missed.element().stamps.from() + 1;
    }

    /** A query has one notice at a time, so each waits until it is reached. Those behind a restored watermark are in the checkpoint. */
    void tellOfMissed(long watermark, long newWatermark) {
        while (nextMissedEnd() <= newWatermark && !missed.isEmpty()) {
            Missed next = missed.remove();
            MeasuredQuery query = queries.get(next.queryId);
            if (next.stamps.from() >= watermark && query != null && !query.shed) {
                inner.tellOfLoss(next.queryId, next.stamps.from(), watermark, next.stamps.to() - 1);
            }
        }
    }

    private void markWindows(long time, long startsBefore) {
        inner.markWindows(new Gap(Long.MIN_VALUE, startsBefore));
        if (rules.appliesToRecord(Level5.NEW_QUERIES_LEARN_OF_THE_LAST_LOSS, time)) {
            note(new LastLoss(lastLoss.streamId, lastLoss.acceptedAt, Math.max(lastLoss.othersBefore, startsBefore)));
        }
    }

    private static long firstTimeOf(NavigableMap<Long, Long> byTime) {
        return byTime.isEmpty() ? Long.MAX_VALUE : byTime.firstKey();
    }

    private void tell(long time, long watermark, long joinedThrough, long lastStamp) {
        for (MeasuredQuery query : queries.values()) {
            if (query.startsAt <= time) {
                inner.tellOfLoss(query.id, watermark, joinedThrough, lastStamp);
            }
        }
    }

    /** One that takes over gives windows that the lost records could have been in. */
    private boolean beganAfterLoss(long queryId) {
        MeasuredQuery query = queries.get(queryId);
        return query != null && !query.takesOver && query.startsAt > lastLoss.acceptedAt;
    }
}
