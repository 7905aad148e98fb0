package dev.millrace.engine;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * When a {@link MegaGraph} gives up.
 *
 * @param bytes what the folds that a batch goes to may hold between them. Finishing one may take as much again
 * @param boundsWork whether it gives up on queries that cost far too much for each row
 * @param rows how many are about to be folded, all told. The more there are, the less each may cost
 * @param cpuNanos the CPU time of the graph's thread. Counts miss some work, so a batch that takes long is given up whatever they say
 * @param cancelled asked often, on the graph's thread
 */
public record FoldLimits(long bytes, boolean boundsWork, long rows, LongSupplier cpuNanos, BooleanSupplier cancelled) {
    public static final LongSupplier UNTIMED = () -> 0;
    public static final FoldLimits NONE = new FoldLimits(Long.MAX_VALUE / 4, false, 0, UNTIMED, () -> false);

    public boolean isTimed() {
        return boundsWork && !cpuNanos.equals(UNTIMED);
    }
}
