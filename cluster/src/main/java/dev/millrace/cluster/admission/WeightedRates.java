package dev.millrace.cluster.admission;

import dev.millrace.records.Priority;
import java.util.EnumMap;
import java.util.Map;

/**
 * Producers' rates, weighted so that each step down in priority counts many times as much. The leader's one limit then
 * reaches low priority first and high priority last.
 */
final class WeightedRates {
    private static final double STEP = 16;

    private final Map<Priority, ProducerRates> byPriority = new EnumMap<>(Priority.class);

    /** In rows of work a second, as they were sent. */
    double of(Sender sender, long nowMs) {
        return ratesOf(sender.priority()).of(sender.number(), nowMs);
    }

    double weighted(Sender sender, long nowMs) {
        return weightOf(sender.priority()) * of(sender, nowMs);
    }

    double heaviestAt(long nowMs) {
        double heaviest = 0;
        for (Map.Entry<Priority, ProducerRates> rates : byPriority.entrySet()) {
            heaviest = Math.max(
                    heaviest, weightOf(rates.getKey()) * rates.getValue().heaviestAt(nowMs));
        }
        return heaviest;
    }

    void add(Sender sender, long work, long nowMs) {
        ratesOf(sender.priority()).add(sender.number(), work, nowMs);
    }

    private ProducerRates ratesOf(Priority priority) {
        return byPriority.computeIfAbsent(priority, unused -> new ProducerRates());
    }

    private static double weightOf(Priority priority) {
        return switch (priority) {
            case LOW -> STEP;
            case NORMAL -> 1;
            case HIGH -> 1 / STEP;
        };
    }
}
