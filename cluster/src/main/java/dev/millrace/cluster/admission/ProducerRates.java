package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.FadingSum;
import dev.millrace.records.ProducerNumber;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much work each producer has lately been let in with. Those without an id count as one. */
final class ProducerRates {
    /** Long enough to span several of a producer's requests. */
    private static final double MEMORY_MS = 300;

    private static final long FORGET_AFTER_MS = 3000;
    private static final double IDLE_WORK_PER_MS = 0.001;
    private static final int MOST_PRODUCERS = 20_000;
    private static final String ANONYMOUS = "";

    private final Map<String, FadingSum> byProducer = new HashMap<>();
    private final FadingSum heaviest = new FadingSum(MEMORY_MS);
    private long forgetAtMs = Long.MIN_VALUE;

    /** In rows of work a second, as is {@link #heaviestAt}. */
    double of(@Nullable ProducerNumber number, long nowMs) {
        FadingSum sum = byProducer.get(keyOf(number));
        return sum == null ? 0 : 1000 * sum.perMsAt(nowMs);
    }

    double heaviestAt(long nowMs) {
        return 1000 * heaviest.perMsAt(nowMs);
    }

    void add(@Nullable ProducerNumber number, long work, long nowMs) {
        if (nowMs >= forgetAtMs) {
            forgetAtMs = nowMs + FORGET_AFTER_MS;
            byProducer.values().removeIf(sum -> sum.perMsAt(nowMs) < IDLE_WORK_PER_MS);
        }
        FadingSum sum = byProducer.computeIfAbsent(keyOf(number), unused -> new FadingSum(MEMORY_MS));
        sum.add((double) work, nowMs);
        heaviest.raiseTo(sum.at(nowMs), nowMs);
    }

    /** How long a producer must send nothing for its rate to fade from one figure to another. */
    static long fadeMs(double from, double to) {
        return (long) Math.ceil(MEMORY_MS * StrictMath.log(from / to));
    }

    private String keyOf(@Nullable ProducerNumber number) {
        String id = number == null ? ANONYMOUS : number.producerId();
        return byProducer.size() < MOST_PRODUCERS || byProducer.containsKey(id) ? id : ANONYMOUS;
    }
}
