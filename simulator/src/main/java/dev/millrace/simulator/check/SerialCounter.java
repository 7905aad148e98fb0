package dev.millrace.simulator.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The manual's rule for one counter of whole numbers from 0 up. It shares no code with the engine. */
final class SerialCounter {
    private static final class Fall {
        long from;
        long lowest;
        long totalBefore;
    }

    private record Rise(long size, long ms) {}

    private enum Event {
        NONE,
        FALL,
        STICKS,
        OTHER
    }

    private final List<Fall> open = new ArrayList<>();
    private long peak;

    private long largestRise;
    private long total;
    private boolean leapt;

    /** Of the last end of a deep dropout, if the counter has not moved since: its jump, and what it did not count. */
    private long lastJump;

    private long useLeftOut;

    private long last;
    private long usual;
    private long fallen;
    private long deepestDip;
    private boolean climbs;
    private boolean stuck;

    private boolean isPlain;
    private Event event = Event.NONE;
    private Rise largest = new Rise(0, 0);
    private Rise latest = new Rise(0, 0);
    private Rise marked = new Rise(0, 0);

    SerialCounter(long first) {
        peak = first;
        last = first;
    }

    /** Whether its last step needs no mark. */
    boolean isPlain() {
        return isPlain;
    }

    /** Null if the step cannot be known, and negated if it is unproven. No whole number under 1,000 is over 1,000 times another. */
    @Nullable
    Long stepTo(long reading, long ms) {
        long largestBefore = largestRise;
        deepestDip = climbs && reading > last ? 0 : Math.max(1, usual);
        event = Event.NONE;
        Long step = reading >= peak
                ? rise(reading)
                : peak - reading <= deepestDip && 2 * reading >= peak ? Long.valueOf(0) : fall(reading);
        total += step == null ? 0 : step;
        if (step != null
                && step > 0
                && 100 * (reading - step) <= reading
                && (step < 1000 ? largestBefore == 0 : 100 * largestBefore <= reading)) {
            event = event == Event.NONE ? Event.OTHER : event;
            largestRise = step < 1000 ? largestRise : 0;
            step = step < 1000 ? step : -step;
        }
        judge(reading, new Rise(step == null ? 0 : step, ms));
        last = reading;
        return step;
    }

    private void judge(long reading, Rise rise) {
        if (event == Event.NONE && rise.size == 0) {
            climbs = !stuck && reading < peak && (climbs || reading > last);
            isPlain = !stuck;

            return;
        }
        if (latest.size > largest.size && (event != Event.FALL || largest.size == 0)) {
            largest = latest;
        }
        long most = 100 * largest.size;
        boolean makesGood = fallen > 0 && rise.size >= fallen && rise.size > largest.size;
        fallen = event != Event.NONE ? Math.max(0, last - reading) : makesGood ? 0 : fallen;
        isPlain = event == Event.NONE
                && !makesGood
                && (most == 0 || rise.size <= most || rise.size * Math.max(1, largest.ms) <= most * rise.ms);

        Rise known = isPlain || rise.size < marked.size ? rise : marked;
        usual = event == Event.NONE ? Math.max(usual, Math.min(latest.size, known.size)) : usual;
        latest = event == Event.NONE ? known : new Rise(0, 0);
        if (reading < last) {
            marked = new Rise(0, 0);
        } else if (event == Event.NONE && !isPlain && rise.size > marked.size) {
            marked = rise;
        }
        stuck = event == Event.STICKS;
        climbs = false;
    }

    /** Of one window's known steps. It is 0 if an unproven one is out of proportion. */
    static long totalOf(List<Long> steps) {
        return -Collections.min(steps) <= 10 * Collections.max(steps)
                ? steps.stream().mapToLong(Math::abs).sum()
                : 0;
    }

    private @Nullable Long rise(long reading) {
        long rise = reading - peak;
        peak = reading;
        Fall undone = open.stream()
                .filter(fall -> 2 * rise > fall.from - fall.lowest && fall.from - reading <= deepestDip)
                .findFirst()
                .orElse(null);
        boolean wasUse = lastJump > 0 && 2 * rise >= lastJump;
        lastJump = rise == 0 ? lastJump : 0;
        long known = largestRise > 0 ? largestRise : reading - rise;
        if (undone == null && known > 0 && 2 * rise > reading && rise > 1000 * known) {
            leapt = true;
            event = Event.STICKS;
            return null;
        }
        if (undone == null) {

            largestRise = Math.max(largestRise, rise);
            open.removeIf(fall -> 2 * reading >= fall.from + fall.lowest);
            event = wasUse ? Event.OTHER : event;
            return wasUse ? rise + useLeftOut : rise;
        }
        event = Event.OTHER;
        open.subList(open.indexOf(undone), open.size()).clear();
        if (rise <= 2 * largestRise && 2 * undone.lowest < undone.from) {
            return rise;
        }
        peak = Math.max(reading, undone.from);
        long counted = total - undone.totalBefore;
        long beyond = reading - undone.from - counted;
        if (beyond < 0 && counted > 0) {
            return null;
        }
        lastJump = 2 * undone.lowest < undone.from ? rise : 0;
        useLeftOut = rise - Math.max(0, beyond) + (peak - reading);
        return Math.max(0, beyond);
    }

    private @Nullable Long fall(long reading) {
        event = Event.FALL;
        lastJump = 0;
        if (leapt) {
            leapt = false;
            peak = reading;
            return null;
        }
        Fall fall = new Fall();
        fall.from = peak;
        fall.lowest = reading;
        fall.totalBefore = total;
        if (open.size() == 4) {
            open.remove(1);
        }
        open.forEach(earlier -> earlier.lowest = Math.min(earlier.lowest, reading));
        open.add(fall);
        peak = reading;
        if (2 * reading < fall.from && (100 * reading <= fall.from || reading <= 2 * largestRise)) {
            event = Event.STICKS;
            return reading;
        }
        return 10 * (fall.from - reading) <= fall.from ? Long.valueOf(0) : null;
    }
}
