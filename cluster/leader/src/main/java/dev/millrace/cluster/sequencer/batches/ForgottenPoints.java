package dev.millrace.cluster.sequencer.batches;

import dev.millrace.records.Limits;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Where the points lay that are no longer known one by one: {@link Stretches} for each series. A stamp outside its series' stretches
 * is certainly new. All series share one budget of stretches, so the fewer they are, the more holes each can keep open.
 */
final class ForgottenPoints {
    private static final int STRETCHES = 1 << 21;
    private static final int MOST_OF_A_SERIES = 256;
    private static final int MOST_OF_A_STREAM = 64;
    private static final long BYTES_BESIDE_A_SET = 48;

    /** {@code series} has each one's hash and then its set, by rising hash. */
    record Saved(int streamId, long[] all, long[] shared, Bytes series) {}

    private static final class BySeries extends Long2ObjectOpenHashMap<long[]> {
        private static final long serialVersionUID = 1;

        /** Reads the first place that a lookup tries, and the start of the set that is there. */
        long touch(long series) {
            int at = (int) HashCommon.mix(series) & mask;
            Object[] sets = value;
            return key[at] + (sets[at] instanceof long[] set ? set[0] : 0);
        }
    }

    private static final class OfStream {
        /** Covers every series. It spares most stamps a look at their own. */
        long[] all = Stretches.NONE;

        /** Covers the series that had to make room. */
        long[] shared = Stretches.NONE;

        BySeries bySeries = new BySeries();

        /** At least half of its series end by this stamp. */
        long medianEnd() {
            long[] ends = bySeries.values().stream()
                    .mapToLong(Stretches::last)
                    .sorted()
                    .toArray();
            return ends[(ends.length - 1) / 2];
        }

        /** Returns the series that end later. Shared, their stretches would bar what the others have yet to measure. */
        BySeries shareThrough(long stamp) {
            BySeries ahead = new BySeries();
            long end = Stretches.count(shared) == 0 ? Long.MIN_VALUE : Stretches.last(shared);
            for (Long2ObjectMap.Entry<long[]> series : bySeries.long2ObjectEntrySet()) {
                long last = Stretches.last(series.getValue());
                if (last > stamp) {
                    ahead.put(series.getLongKey(), series.getValue());
                } else {
                    end = Math.max(end, last);
                }
            }
            shared = Stretches.through(all, ahead.isEmpty() ? Long.MAX_VALUE : end);
            return ahead;
        }
    }

    private final Int2ObjectMap<OfStream> streams = new Int2ObjectRBTreeMap<>();
    private int seriesCount;
    private long setLongs;
    private int halvings;

    /** Nothing is kept for a stream before this, or after {@link #close}. */
    void open(int streamId) {
        streams.computeIfAbsent(streamId, id -> new OfStream());
    }

    void close(int streamId) {
        OfStream stream = streams.remove(streamId);
        if (stream != null) {
            dropSeriesOf(stream);
        }
    }

    /** Halves the limits on series and on stretches so many times. */
    void limitTo(int newHalvings, SeriesRule.Moment now) {
        halvings = newHalvings;
        while (seriesCount > Limits.REMEMBERED_SERIES >> halvings) {
            mergeLargest(now);
        }
        narrowAll(now.nanos());
    }

    long bytes() {
        return seriesCount * BYTES_BESIDE_A_SET + setLongs * Long.BYTES;
    }

    /** The stream must be open. */
    boolean mayInclude(int streamId, long series, long stamp) {
        OfStream stream = streams.get(streamId);
        return Stretches.cover(stream.all, stamp)
                && (Stretches.cover(stream.shared, stamp)
                        || Stretches.cover(stream.bySeries.getOrDefault(series, Stretches.NONE), stamp));
    }

    /** Reads the stretches of these series, and returns something of them. In such loops, the cache misses overlap. */
    long warm(int streamId, long[] series, int count) {
        OfStream stream = streams.get(streamId);
        if (stream == null) {
            return 0;
        }
        long[][] sets = new long[count][];
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += stream.bySeries.touch(series[i]);
        }
        for (int i = 0; i < count; i++) {
            sets[i] = stream.bySeries.getOrDefault(series[i], Stretches.NONE);
        }
        for (long[] set : sets) {
            read += Stretches.last(set);
        }
        return read;
    }

    /** Whether {@link #mayInclude} has to look at the series. The stream must be open. */
    boolean mayIncludeAny(int streamId, long stamp) {
        return Stretches.cover(streams.get(streamId).all, stamp);
    }

    void add(int streamId, long series, long from, long to, SeriesRule.Moment now) {
        long present = now.nanos();
        OfStream stream = streams.get(streamId);
        if (stream == null) {
            return;
        }
        long[] before = stream.bySeries.get(series);
        if (before == null) {
            makeRoom(now);
            before = Stretches.NONE;
        }
        long[] after = Stretches.plus(before, from, to, limitFor(seriesCount), present);
        if (after != before) {
            setLongs += after.length - (stream.bySeries.put(series, after) == null ? 0 : before.length);
        }
        stream.all = Stretches.plus(stream.all, from, to, MOST_OF_A_STREAM, present);
    }

    /** For every series of the stream, which must be open. */
    void addToAll(int streamId, long from, long to, long present) {
        OfStream stream = streams.get(streamId);
        stream.shared = Stretches.plus(stream.shared, from, to, MOST_OF_A_STREAM, present);
        stream.all = Stretches.plus(stream.all, from, to, MOST_OF_A_STREAM, present);
    }

    boolean hasSeries(int streamId) {
        OfStream stream = streams.get(streamId);
        return stream != null && !stream.bySeries.isEmpty();
    }

    List<Saved> snapshot() {
        return streams.int2ObjectEntrySet().stream()
                .map(entry -> saved(entry.getIntKey(), entry.getValue()))
                .toList();
    }

    void restore(List<Saved> saved) {
        streams.clear();
        seriesCount = 0;
        setLongs = 0;
        for (Saved each : saved) {
            OfStream stream = new OfStream();
            stream.all = each.all().clone();
            stream.shared = each.shared().clone();
            for (ByteReader in = new ByteReader(each.series()); in.remaining() > 0; ) {
                stream.bySeries.put(in.getLong(), Stretches.read(in));
            }
            streams.put(each.streamId(), stream);
            seriesCount += stream.bySeries.size();
            setLongs += longsOf(stream);
        }
    }

    private static Saved saved(int streamId, OfStream stream) {
        long[] hashes = stream.bySeries.keySet().toLongArray();
        Arrays.sort(hashes);
        ByteWriter out = new ByteWriter();
        for (long series : hashes) {
            Stretches.write(stream.bySeries.get(series), out.putLong(series));
        }
        return new Saved(streamId, Stretches.copyOf(stream.all), Stretches.copyOf(stream.shared), out.view());
    }

    /** For one more series. */
    private void makeRoom(SeriesRule.Moment now) {
        long present = now.nanos();
        if (seriesCount == Limits.REMEMBERED_SERIES >> halvings) {
            mergeLargest(now);
        }
        seriesCount++;
        if (limitFor(seriesCount) < limitFor(seriesCount - 1)) {
            narrowAll(present);
        }
    }

    /** The stream that has the most series gives up telling them apart. */
    private void mergeLargest(SeriesRule.Moment now) {
        OfStream largest = Collections.max(streams.values(), Comparator.comparingInt(each -> each.bySeries.size()));
        BySeries ahead = largest.shareThrough(
                now.sparesFastClocks() ? Math.max(now.nanos(), largest.medianEnd()) : Long.MAX_VALUE);
        dropSeriesOf(largest);
        largest.bySeries = ahead;
        seriesCount += ahead.size();
        setLongs += longsOf(largest);
    }

    private void dropSeriesOf(OfStream stream) {
        seriesCount -= stream.bySeries.size();
        setLongs -= longsOf(stream);
        stream.bySeries = new BySeries();
    }

    private void narrowAll(long present) {
        int limit = limitFor(seriesCount);
        streams.values()
                .forEach(stream -> stream.bySeries.replaceAll((series, set) -> Stretches.within(set, limit, present)));
        setLongs = streams.values().stream().mapToLong(ForgottenPoints::longsOf).sum();
    }

    private static long longsOf(OfStream stream) {
        return stream.bySeries.values().stream().mapToLong(set -> set.length).sum();
    }

    private int limitFor(int series) {
        return Math.min(MOST_OF_A_SERIES, Integer.highestOneBit((STRETCHES >> halvings) / Math.max(1, series)));
    }
}
