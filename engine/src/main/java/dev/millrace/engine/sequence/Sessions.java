package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Objects;

/** Holds each key's records until its session ends. A line has the mark if a session in it could have gone on in a gap, or before the query began. */
public final class Sessions extends Sequence {
    private static final int BYTES_BESIDE_A_SESSION = 2 * BYTES_BESIDE_A_KEY;

    private static final class Session {
        final long start;
        final ByteWriter records = new ByteWriter(0);
        long last;

        Session(long start) {
            this.start = start;
        }
    }

    private final long gapMs;

    private final ByteWriter ended = new ByteWriter(0);

    /** The one that will end first comes first. */
    private final Object2ObjectLinkedOpenHashMap<Key, Session> open = new Object2ObjectLinkedOpenHashMap<>();

    public Sessions(QueryPlan.Sequence plan, long gapMs, KeyFormat keys, Doubts doubts) {
        super(plan, keys, doubts);
        this.gapMs = gapMs;
    }

    @Override
    void take(Key key, long stamp, Readings readings, int position) {
        endThrough(stamp);
        Session session = open.getAndMoveToLast(key);
        if (session == null) {
            session = begin(key, stamp);
        }
        keptBytes -= session.records.view().array().length;
        session.records.putBytes(row.view());
        session.last = stamp;
        keptBytes += session.records.view().array().length;
    }

    @Override
    public Changes close(long end) {
        endThrough(end);
        return super.close(end);
    }

    @Override
    public long nextEnd() {
        return open.isEmpty() ? NEVER : grid.firstEndAfter(firstEnd() - 1);
    }

    @Override
    public int keyCount() {
        return open.size();
    }

    @Override
    public void write(ByteWriter out) {
        open.forEach((key, session) -> out.putBytes(Bytes.of(key.bytes))
                .putUnsigned(session.start)
                .putUnsigned(session.last)
                .putBytes(session.records.view()));
    }

    @Override
    public void read(ByteReader in) {
        while (in.remaining() > 0) {
            Session session = begin(new Key(in.getBytes().toArray()), in.getUnsigned());
            session.last = in.getUnsigned();
            keptBytes += session.records.putRaw(in.getBytes()).view().array().length;
        }
    }

    private Session begin(Key key, long start) {
        Session session = new Session(start);
        open.put(key, session);
        keptBytes += BYTES_BESIDE_A_SESSION + key.bytes.length;
        return session;
    }

    private void endThrough(long time) {
        while (!open.isEmpty() && firstEnd() <= time) {
            keptBytes -= BYTES_BESIDE_A_SESSION + open.firstKey().bytes.length;
            Session session = open.removeFirst();
            keptBytes -= session.records.view().array().length;
            long end = session.last + gapMs;
            long couldStart = Math.max(0, session.start - gapMs + 1);
            if (doubts.mayCutSession(session.start, couldStart)
                    || doubts.marks().overlap(couldStart, end)) {
                given.markGap();
            }
            for (ByteReader in = new ByteReader(session.records.view()); in.remaining() > 0; ) {
                ended.truncate(0);
                ended.putRaw(in.getBytes())
                        .putByte(ResultValues.INTEGER)
                        .putSigned(session.start)
                        .putByte(ResultValues.INTEGER)
                        .putSigned(end);
                given.addAgain(ended.view());
            }
        }
    }

    private long firstEnd() {
        return Objects.requireNonNull(open.get(open.firstKey())).last + gapMs;
    }
}
