package dev.millrace.engine.alarm;

/** The time that an alarm's holds follow. */
final class HoldClock {
    private final Outages outages;

    HoldClock(Outages outages) {
        this.outages = outages;
    }

    long timeOf(Readings readings, int row) {
        return readings.end() - 1;
    }

    /** The instant at which a hold that began then is over. */
    long dueAt(long since, long holdMs) {
        return outages.after(since, holdMs);
    }

    /** With the result that ends here, every reading before the returned time has come. */
    long reached(long end) {
        return end;
    }

    /** The end of the first result that can have reached past this instant. */
    long endThatPasses(long time) {
        return time + 1;
    }
}
