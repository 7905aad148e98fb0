package dev.millrace.engine;

/** How much of the heap survives a full collection, for the benchmarks that weigh what they build. */
public final class LiveHeap {
    private LiveHeap() {}

    public static long bytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
