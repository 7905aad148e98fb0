package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The stamp at which each key's state last changed, for as long as an older reading can still be on time. An alarm skips a reading that is
 * older than its key's newest. One from before such a change belongs to a state that the alarm no longer knows, so it may have mattered.
 */
final class KeyChanges {
    /** Begins a saved state that has any. What follows begins with a count or another mark, which is never this. */
    private static final long MARK = Integer.MAX_VALUE - 1;

    private final HoldClock clock;

    /** Null while there are none, as there are for most alarms. */
    private @Nullable RecentStamps stamps;

    KeyChanges(HoldClock clock) {
        this.clock = clock;
    }

    /** The result that ends here has a reading that changed the key at this stamp. */
    void note(Bytes key, long stamp, long end) {
        if (clock.tellsOfSkippedReadings(end) && stamp > clock.reached(end)) {
            stamps = stamps == null ? new RecentStamps(clock) : stamps;
            stamps.put(key, stamp);
        }
    }

    boolean changedAfter(Bytes key, long stamp) {
        return stamps != null && stamp < stamps.get(key);
    }

    /** What it takes away decides nothing, so it needs no timer. */
    void sweep(long end) {
        if (stamps != null) {
            stamps.sweep(end);
            stamps = stamps.size() == 0 ? null : stamps;
        }
    }

    long retainedBytes() {
        return stamps == null ? 0 : stamps.retainedBytes();
    }

    void write(ByteWriter out) {
        if (stamps != null) {
            stamps.write(out.putUnsigned(MARK));
        }
    }

    /** Reads what {@link #write} wrote, if anything, and returns the unsigned number that follows it. */
    long readAndGetNext(ByteReader in) {
        long first = in.getUnsigned();
        if (first != MARK) {
            return first;
        }
        stamps = new RecentStamps(clock);
        stamps.read(in.getCount(), in);
        return in.getUnsigned();
    }
}
