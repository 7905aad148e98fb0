package dev.millrace.engine.time;

/** Windows of one size, which end {@code offsetMs} after each multiple of the slide. */
record EvenGrid(long slideMs, long sizeMs, long offsetMs) implements WindowGrid {
    @Override
    public long firstEndAfter(long time) {
        return time - Math.floorMod(time - offsetMs, slideMs) + slideMs;
    }

    @Override
    public long startOf(long end) {
        return end - sizeMs;
    }

    @Override
    public long firstStartAfter(long time) {
        return lastStartAtOrBefore(time) + slideMs;
    }

    @Override
    public long lastStartAtOrBefore(long time) {
        return time - Math.floorMod(time + sizeMs - offsetMs, slideMs);
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return firstEndAfter(time) - slideMs;
    }

    @Override
    public Panes panes() {
        return new Panes(this);
    }
}
