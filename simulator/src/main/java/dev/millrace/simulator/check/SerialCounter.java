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

    private final List<Fall> open = new ArrayList<>();
    private long peak;

    private long largestRise;
    private long total;
    private boolean leapt;

    SerialCounter(long first) {
        peak = first;
    }

    boolean hasRisen() {
        return largestRise > 0;
    }

    /** Null if the step cannot be known, and negated if it is unproven. No whole number under 1,000 is over 1,000 times another. */
    @Nullable
    Long stepTo(long reading) {
        boolean isVouchedFor = 100 * largestRise > reading;
        Long step = reading >= peak ? rise(reading) : 10 * (peak - reading) <= peak ? Long.valueOf(0) : fall(reading);
        total += step == null ? 0 : step;
        if (step != null && step >= 1000 && !isVouchedFor && 100 * (reading - step) <= reading) {
            largestRise = 0;
            return -step;
        }
        return step;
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
                .filter(fall -> 2 * rise > fall.from - fall.lowest && 10 * (fall.from - reading) <= fall.from)
                .findFirst()
                .orElse(null);
        long usual = largestRise > 0 ? largestRise : reading - rise;
        if (undone == null && usual > 0 && 2 * rise > reading && rise > 1000 * usual) {
            leapt = true;
            return null;
        }
        if (undone == null) {

            largestRise = Math.max(largestRise, rise);
            open.removeIf(fall -> 2 * reading >= fall.from + fall.lowest);
            return rise;
        }
        open.subList(open.indexOf(undone), open.size()).clear();
        if (rise <= 2 * largestRise && 2 * undone.lowest < undone.from) {
            return null;
        }
        peak = Math.max(reading, undone.from);
        long counted = total - undone.totalBefore;
        long beyond = reading - undone.from - counted;
        return beyond < 0 && counted > 0 ? null : Long.valueOf(Math.max(0, beyond));
    }

    private @Nullable Long fall(long reading) {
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
        return 2 * reading < fall.from && (100 * reading <= fall.from || reading <= 2 * largestRise) ? reading : null;
    }
}
