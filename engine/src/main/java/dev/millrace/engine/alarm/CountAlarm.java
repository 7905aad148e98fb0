package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Counts that change in order, at the ends of the other alarm's results. */
public final class CountAlarm extends RaisedCounts {
    private static final int BYTES_BESIDE_A_TALLY = 150;

    private static final class Tally {
        final long[] counts;
        /** Whether its latest change had a mark. */
        boolean hasGap;
        /** It is not judged again until a count changes. */
        boolean isClearedByHand;

        Tally(int width) {
            counts = new long[width];
        }
    }

    private final Map<Key, Tally> tallies = new LinkedHashMap<>();
    /** In the order of the next result's rows. */
    private final Set<Key> toJudge = new TreeSet<>();

    public CountAlarm(AlarmRule.OnCondition rule, Readings buffer, Judge judge, Doubts doubts) {
        super(rule, buffer.types().size() - rule.keyCount(), buffer, judge, doubts);
        if (rule.keyCount() == 0) {
            tallyOf(new Key(new byte[0]));
        }
    }

    @Override
    long timeOf(Readings readings, int row) {
        return readings.end();
    }

    @Override
    void takeChange(Readings readings, int row, long[] change) {
        Key key = readings.key(row);
        Tally tally = tallyOf(key);
        for (int count = 0; count < width; count++) {
            tally.counts[count] += change[count];
        }
        tally.hasGap = doubts.marks().overlap(readings.end() - 1, readings.end());
        tally.isClearedByHand = false;
        toJudge.add(key);
    }

    @Override
    void finish(long end) {
        if (end < firstEnd) {
            toJudge.forEach(this::forgetIfZero);
            toJudge.clear();
            return;
        }
        if (end >= reviewAt) {
            reviewAt = NEVER;
            toJudge.addAll(tallies.keySet());
            toJudge.addAll(keptKeys());
        }
        Stream.of(raising, clearing)
                .forEach(onHold -> onHold.stream()
                        .takeWhile(state -> dueAt(state) <= end)
                        .forEach(state -> toJudge.add(state.key)));
        toJudge.forEach(key -> judgeCounts(key, end));
        toJudge.clear();
    }

    private void judgeCounts(Key key, long end) {
        Tally tally = tallyOf(key);
        if (!tally.isClearedByHand) {
            KeyState state = keep(key);
            state.holdHasGap = tally.hasGap
                    || doubts.marks()
                            .overlap(
                                    state.onHold && doubts.doubtsWhatItMayHaveMissed(end) ? state.since - 1 : end - 1,
                                    end);
            step(state, wouldChange(key, state.isRaised(), tally.counts, end), buffer, 0);
        }
        forgetIfZero(key);
    }

    private Tally tallyOf(Key key) {
        return tallies.computeIfAbsent(key, unseen -> {
            tallyBytes += bytesOf(key);
            return new Tally(width);
        });
    }

    private void forgetIfZero(Key key) {
        if (rule.keyCount() > 0 && Arrays.stream(tallyOf(key).counts).allMatch(count -> count == 0)) {
            tallies.remove(key);
            tallyBytes -= bytesOf(key);
        }
    }

    private long bytesOf(Key key) {
        return BYTES_BESIDE_A_TALLY + key.bytes.length + (long) Long.BYTES * width;
    }

    @Override
    public void clearByHand(Bytes key, long end) {
        Key cleared = new Key(key.toArray());
        leave(cleared, end, Changes.BY_HAND);
        tallyOf(cleared).isClearedByHand = true;
        toJudge.add(cleared);
    }

    @Override
    public long nextEnd() {
        return Stream.of(raising, clearing)
                .filter(onHold -> !onHold.isEmpty())
                .mapToLong(onHold -> Math.max(resumedAt + 1, dueAt(onHold.first())))
                .reduce(reviewAt, Math::min);
    }

    @Override
    public void resumeAt(long time) {
        resumedAt = time;
        reviewAt = reviewAt > time ? reviewAt : NEVER;
    }

    @Override
    public int keyCount() {
        return Math.max(super.keyCount(), tallies.size());
    }

    @Override
    void writeOwn(ByteWriter out) {
        out.putSigned(reviewAt).putUnsigned(tallies.size());
        tallies.forEach((key, tally) -> {
            out.putBytes(Bytes.of(key.bytes)).putByte(tally.hasGap ? 1 : 0).putByte(tally.isClearedByHand ? 1 : 0);
            Arrays.stream(tally.counts).forEach(out::putSigned);
        });
    }

    @Override
    void readOwn(ByteReader in) {
        reviewAt = in.getSigned();
        for (int left = in.getCount(); left > 0; left--) {
            Tally tally = tallyOf(new Key(in.getBytes().toArray()));
            tally.hasGap = in.getByte() != 0;
            tally.isClearedByHand = in.getByte() != 0;
            Arrays.setAll(tally.counts, count -> in.getSigned());
        }
    }
}
