package dev.millrace.engine.time;

/** Windows that each start where the last one ended. */
sealed interface TumblingGrid extends WindowGrid permits Months, ZonedHours {
    @Override
    default long sizeMs() {
        return slideMs();
    }

    @Override
    default long startOf(long end) {
        return lastEndAtOrBefore(end - 1);
    }

    @Override
    default long firstStartAfter(long time) {
        return firstEndAfter(time);
    }

    @Override
    default long lastStartAtOrBefore(long time) {
        return lastEndAtOrBefore(time);
    }

    @Override
    default long lastEndHolding(long time) {
        return firstEndAfter(time);
    }
}
