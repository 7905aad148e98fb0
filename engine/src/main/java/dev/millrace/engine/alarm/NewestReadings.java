package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;

/**
 * The newest stamp of each key, quiet ones too. Once the watermark has passed a stamp, anything older is late and never comes, so
 * the stamp is swept away. Sweeps run on the alarm's timer, which keeps the count of keys the same on every replica.
 */
final class NewestReadings {
    private final HoldClock clock;
    private final KeyCodes codes = new KeyCodes();
    private HeardTimes stamps = new HeardTimes();

    /** The next sweep takes the stamps through this one. It was the highest at the last, so no stamp is visited over twice. */
    private long sweepThrough;

    NewestReadings(HoldClock clock) {
        this.clock = clock;
    }

    int size() {
        return stamps.size();
    }

    long retainedBytes() {
        return stamps.retainedBytes() + codes.retainedBytes();
    }

    /** Notes a block's stamps, for {@link #isOutdated}. Returns whether there is a new key. */
    boolean note(Readings readings) {
        int before = size();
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
        }
        return size() > before;
    }

    /** Whether a row of the block that was just noted came after a newer one of its key. */
    boolean isOutdated(Readings readings, int row) {
        return clock.timeOf(readings, row) < readings.scratch[row];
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

    void read(ByteReader in) {
        int count = in.getCount();
        sweepThrough = in.getSigned();
        stamps.makeRoomFor(count);
        for (int i = 0; i < count; i++) {
            stamps.put(codes.read(in), sweepThrough + in.getSigned());
        }
    }
}
