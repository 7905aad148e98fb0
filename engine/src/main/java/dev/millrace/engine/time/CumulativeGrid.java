package dev.millrace.engine.time;

/** Windows that end with each slide, and start with the period that the slide is in. Every period ends with a slide. */
record CumulativeGrid(WindowGrid slides, WindowGrid periods) implements WindowGrid {
    @Override
    public long slideMs() {
        return slides.slideMs();
    }

    @Override
    public long sizeMs() {
        return periods.sizeMs();
    }

    @Override
    public long firstEndAfter(long time) {
        return slides.firstEndAfter(time);
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return slides.lastEndAtOrBefore(time);
    }

    @Override
    public long startOf(long end) {
        return periods.lastEndAtOrBefore(end - 1);
    }

    @Override
    public long firstStartAfter(long time) {
        return periods.firstEndAfter(time);
    }

    @Override
    public long lastStartAtOrBefore(long time) {
        return periods.lastEndAtOrBefore(time);
    }

    @Override
    public long lastEndHolding(long time) {
        return periods.firstEndAfter(time);
    }

    @Override
    public Panes panes() {
        return slides.panes();
    }
}
