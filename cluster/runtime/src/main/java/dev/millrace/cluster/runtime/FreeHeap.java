package dev.millrace.cluster.runtime;

import java.util.function.Supplier;

/**
 * What the heap really has free. The {@link MemoryAccount} sees neither every copy of a checkpoint nor what the collector wastes. Work that
 * {@link LargeArrays} lets try again outlives a full heap, but the threads beside it do not, so it must give up before the heap is full.
 */
public interface FreeHeap {
    /** For a node that has no heap of its own. */
    FreeHeap UNMEASURED = new FreeHeap() {
        @Override
        public <T> T spend(long bytes, Supplier<T> work) {
            return work.get();
        }
    };

    /** Does work that may take so many bytes. If they would leave other threads too little, it throws {@link OutOfMemoryError} instead. */
    <T> T spend(long bytes, Supplier<T> work);
}
