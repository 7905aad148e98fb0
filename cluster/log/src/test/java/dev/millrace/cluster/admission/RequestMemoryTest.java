package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.Priority;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    private final MemoryAccount.Share share = new MemoryAccount(64 << 20).share(MemoryUse.INGEST);
    private final RequestMemory memory = new RequestMemory(share);

    @Test
    void eachPriorityLeavesRoomForTheNext() {
        for (Priority priority : new Priority[] {Priority.LOW, Priority.NORMAL, Priority.HIGH}) {
            int taken = 0;
            while (memory.tryTake(10_000, priority)) {
                taken++;
            }
            assertThat(taken).isGreaterThan(20);
        }
        assertThat(share.isFull()).isFalse();
    }

    @Test
    void oneRequestLargerThanTheShareFitsAndShutsOutNoSmallOne() {
        assertThat(memory.tryTake(16 << 20, Priority.NORMAL)).isTrue();
        assertThat(memory.tryTake(16 << 20, Priority.HIGH)).isFalse();
        assertThat(memory.tryTake(1000, Priority.LOW)).isTrue();

        memory.giveBack(16 << 20);
        assertThat(memory.tryTake(16 << 20, Priority.NORMAL)).isTrue();
    }
}
