package dev.millrace.engine.time;

/**
 * Makes a grid safe for any long. It is exact up to a horizon that leaves room for all its sums. Past that there are no windows, and the
 * next edge outwards is the end of a long's range. So every answer still rises with the time.
 */
record BoundedGrid(WindowGrid exact) implements WindowGrid {
    private static final long HORIZON = 1L << 62;

    @Override
    public long slideMs() {
        return exact.slideMs();
    }

    @Override
    public long sizeMs() {
        return exact.sizeMs();
    }

    @Override
    public long firstEndAfter(long time) {
        return time > HORIZON ? Long.MAX_VALUE : exact.firstEndAfter(Math.max(time, -HORIZON));
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return time < -HORIZON ? Long.MIN_VALUE : exact.lastEndAtOrBefore(Math.min(time, HORIZON));
    }

    @Override
    public long startOf(long end) {
        return end < -HORIZON ? Long.MIN_VALUE : exact.startOf(Math.min(end, HORIZON));
    }

    @Override
    public long firstStartAfter(long time) {
        return time > HORIZON ? Long.MAX_VALUE : exact.firstStartAfter(Math.max(time, -HORIZON));
    }

    @Override
    public long lastStartAtOrBefore(long time) {
        return time < -HORIZON ? Long.MIN_VALUE : exact.lastStartAtOrBefore(Math.min(time, HORIZON));
    }

    @Override
    public long lastEndHolding(long time) {
        return time > HORIZON ? Long.MAX_VALUE : exact.lastEndHolding(Math.max(time, -HORIZON));
    }

    @Override
    public Panes panes() {
        return exact.panes();
    }
}
