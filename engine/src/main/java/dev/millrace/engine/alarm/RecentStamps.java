package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * A stamp for each key, such as its newest. Once the watermark has passed a stamp, anything older is late and never comes, so the stamp is
 * swept away. Sweeps that run at {@link #nextEnd} keep the count of keys the same on every replica.
 */
final class RecentStamps {
    private final HoldClock clock;
    private final KeyCodes codes = new KeyCodes();
    private HeardTimes stamps = new HeardTimes();

    /** The next sweep takes the stamps through this one. It was the highest at the last, so no stamp is visited over twice. */
    private long sweepThrough;

    private boolean sawOutdated;

    RecentStamps(HoldClock clock) {
        this.clock = clock;
    }

    int size() {
        return stamps.size();
    }

    long retainedBytes() {
        return stamps.retainedBytes() + codes.retainedBytes();
    }

    void put(Bytes key, long stamp) {
        sweepThrough = size() == 0 ? stamp : sweepThrough;
        stamps.put(codes.codeOf(key), stamp);
    }

    /** {@link HeardTimes#UNKNOWN} if the key has none. */
    long get(Bytes key) {
        return stamps.get(codes.find(key));
    }

    /** Keeps each key's newest stamp of a block, for {@link #isOutdated}. Returns whether there is a new key. */
    boolean noteNewest(Readings readings) {
        sawOutdated = false;
        int before = size();
        codes.warm(readings.keys, readings);
        long[] scratch = readings.scratch;
        for (int row = 0; row < readings.count(); row++) {
            scratch[row] = codes.codeOf(readings.keys.encode(readings.batch, row));
        }
        stamps.warm(scratch, 0, readings.count());
        for (int row = 0; row < readings.count(); row++) {
            long stamp = clock.timeOf(readings, row);
            sweepThrough = size() == 0 ? stamp : sweepThrough;
            long known = stamps.get(scratch[row]);
            long newest = stamp >= known || clock.yieldsTo(known, stamp, readings.end()) ? stamp : known;
            stamps.put(scratch[row], newest);
            scratch[row] = newest;
            sawOutdated |= stamp < newest;
        }
        return size() > before;
    }

    /** Whether a row of the block that was just noted came after a newer one of its key. */
    boolean isOutdated(Readings readings, int row) {
        return clock.timeOf(readings, row) < readings.scratch[row];
    }

    /** Whether any of that block's rows did. */
    boolean sawOutdated() {
        return sawOutdated;
    }

    long nextEnd() {
        return size() == 0 ? Alarm.NEVER : clock.endThatPasses(sweepThrough);
    }

    void sweep(long end) {
        while (size() > 0 && sweepThrough < clock.reached(end)) {
            HeardTimes old = stamps;
            long through = sweepThrough;
            stamps = new HeardTimes();
            // Keys come in the order of a table's slots, which would crowd one end of a table that grew as they came.
            stamps.makeRoomFor(old.size());
            old.forEach((code, stamp) -> {
                if (stamp <= through) {
                    codes.release(code);
                } else {
                    stamps.put(code, stamp);
                    sweepThrough = Math.max(sweepThrough, stamp);
                }
            });
        }
    }

    void write(ByteWriter out) {
        out.putUnsigned(size()).putSigned(sweepThrough);
        stamps.forEach((code, stamp) -> {
            codes.write(code, out);
            out.putSigned(stamp - sweepThrough);
        });
    }

    /** The count is the first number that was written. */
    void read(int count, ByteReader in) {
        sweepThrough = in.getSigned();
        stamps.makeRoomFor(count);
        for (int i = 0; i < count; i++) {
            stamps.put(codes.read(in), sweepThrough + in.getSigned());
        }
    }
}
