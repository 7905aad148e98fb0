package dev.millrace.engine.sequence;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * What is known of a key's readings that have been NULL, since its last step, only because a table gave them no factor. All levels are those
 * of the bare counter, which has no factors.
 *
 * @param from its level at that step
 * @param lowest the least of those readings above it. It is infinite if all were lower, and NaN if there was none
 */
record Unjoined(double from, double lowest) {
    static Unjoined after(double level) {
        return new Unjoined(level, Double.NaN);
    }

    static Unjoined decode(byte[] kept) {
        ByteReader in = new ByteReader(Bytes.of(kept));
        return new Unjoined(in.getDouble(), in.getDouble());
    }

    byte[] encode() {
        return new ByteWriter().putDouble(from).putDouble(lowest).view().toArray();
    }

    Unjoined with(double level) {
        double above = level > from ? level : Double.POSITIVE_INFINITY;
        return new Unjoined(from, Double.isNaN(lowest) ? above : Math.min(lowest, above));
    }

    /** Whether the step to this level seems to include use that had no factor. Those of another register hardly ever lie within it. */
    boolean areSpannedBy(double level) {
        return !Double.isNaN(lowest) && (lowest <= level || level < from);
    }
}
