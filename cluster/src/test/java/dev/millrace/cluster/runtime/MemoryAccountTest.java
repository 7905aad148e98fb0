package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private final MemoryAccount account = new MemoryAccount(1_000_000);

    @Test
    void allSharesFilledTogetherLeaveAFifthOfTheHeap() {
        account.shares().forEach(share -> share.take(share.limitBytes()));

        assertThat(account.shares()).noneMatch(MemoryAccount.Share::isFull);
        assertThat(account.shares().stream()
                        .mapToLong(MemoryAccount.Share::usedBytes)
                        .sum())
                .isEqualTo(800_000);
    }

    @Test
    void windowsHaveWhatTablesLeave() {
        MemoryAccount.Share.Holding tables = account.share(MemoryUse.TABLES).newHolding();
        MemoryAccount.Share windows = account.share(MemoryUse.WINDOWS);

        tables.resize(250_000);
        assertThat(windows.limitBytes()).isEqualTo(150_000);
    }

    @Test
    void windowsCannotCrowdTablesOutOfTheirHalf() {
        MemoryAccount.Share windows = account.share(MemoryUse.WINDOWS);

        windows.take(170_000);
        assertThat(account.share(MemoryUse.TABLES).limitBytes()).isEqualTo(230_000);
        windows.take(220_000);
        assertThat(account.share(MemoryUse.TABLES).limitBytes()).isEqualTo(200_000);
        account.share(MemoryUse.TABLES).take(100_000);
        assertThat(windows.isFull()).isTrue();
    }
}
