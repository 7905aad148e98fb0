package dev.millrace.engine.time;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The stretches that are in doubt for what the data did, such as one counter's fall or a rejected row. They mark results as {@link Gaps} do. But
 * in a large fleet there is always one, so they hold no alarm back and stand no hold still.
 */
public final class WeakMarks {
    /** For a shard on measured time, which has only one. */
    public static final int ANY_STREAM = -1;

    private final Delays spans = new Delays();

    /** No later question has an end at or before {@code closedThrough}. */
    public void add(int streamId, Gap span, long closedThrough) {
        spans.add(streamId, span, closedThrough);
    }

    /** Forgets those of all other streams. */
    public void keep(IntPredicate streamIds) {
        spans.keep(streamId -> streamId == ANY_STREAM || streamIds.test(streamId));
    }

    /** Cheap. If not, none overlaps a window with this start. */
    public boolean reachPast(long start) {
        return spans.reachPast(start);
    }

    public boolean overlap(int streamId, long start, long end) {
        return reachPast(start) && (spans.overlap(ANY_STREAM, start, end) || spans.overlap(streamId, start, end));
    }

    /** For a checkpoint at this time. The log tells the later ones again. */
    public List<Delays.Saved> before(long time) {
        return spans.before(time);
    }

    public static void write(List<Delays.Saved> all, ByteWriter out) {
        all.forEach(saved -> out.putSigned(saved.streamId())
                .putLong(saved.span().from())
                .putLong(saved.span().to()));
    }

    public void read(ByteReader in) {
        while (in.remaining() > 0) {
            add((int) in.getSigned(), new Gap(in.getLong(), in.getLong()), Long.MIN_VALUE);
        }
    }
}
