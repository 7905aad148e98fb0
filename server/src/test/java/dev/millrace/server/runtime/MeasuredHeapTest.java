package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasuredHeapTest {
    private static final long MIB = 1 << 20;

    private final List<String> done = new ArrayList<>();
    private long free = 20 * MIB;
    private long youngGarbage;
    private long oldGarbage;
    private final MeasuredHeap heap = new MeasuredHeap(
            () -> free,
            () -> {
                done.add("young");
                free += youngGarbage;
            },
            () -> {
                done.add("full");
                free += oldGarbage;
            });

    @Test
    void workThatWouldLeaveTooLittleIsNotBegun() {
        spend(12 * MIB);
        assertThatThrownBy(() -> spend(13 * MIB)).isInstanceOf(OutOfMemoryError.class);

        assertThat(done).containsExactly("work", "young", "full");
    }

    @Test
    void garbageIsCollectedOnlyAsFarAsNeeded() {
        youngGarbage = MIB;
        oldGarbage = 10 * MIB;

        spend(13 * MIB);
        spend(20 * MIB);

        assertThat(done).containsExactly("young", "work", "young", "full", "work");
    }

    @Test
    void workUnderWayCountsUntilItEndsOrFails() {
        assertThatThrownBy(() -> heap.spend(7 * MIB, () -> spend(7 * MIB))).isInstanceOf(OutOfMemoryError.class);
        assertThat(done).doesNotContain("work");

        assertThat(spend(12 * MIB)).isTrue();
    }

    @Test
    void aLargeHeapIsNeverCollectedForAGuessAndLightWorkIsNeverRefused() {
        free = 32 * MIB;
        spend(1000 * MIB);
        free = 0;
        spend(MIB / 8);

        assertThat(done).containsExactly("work", "work");
    }

    private boolean spend(long bytes) {
        return heap.spend(bytes, () -> done.add("work"));
    }
}
