package dev.millrace.engine.time;

import dev.millrace.records.Limits;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** Calendar months, each moved later by the offset. */
record Months(long offsetMs) implements TumblingGrid {
    static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    @Override
    public long slideMs() {
        return Limits.MAX_SIZE_MS;
    }

    @Override
    public long firstEndAfter(long time) {
        return firstDayOf(time).plusMonths(1).toEpochDay() * DAY_MS + offsetMs;
    }

    @Override
    public long lastEndAtOrBefore(long time) {
        return firstDayOf(time).toEpochDay() * DAY_MS + offsetMs;
    }

    /** Panes of a day spare the fold any knowledge of the calendar. */
    @Override
    public Panes panes() {
        return new EvenGrid(DAY_MS, DAY_MS, offsetMs % DAY_MS).panes();
    }

    private LocalDate firstDayOf(long time) {
        return LocalDate.ofEpochDay(Math.floorDiv(time - offsetMs, DAY_MS)).withDayOfMonth(1);
    }
}
