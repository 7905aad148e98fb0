package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private final MemoryAccount account = new MemoryAccount(1_000_000);

    @Test
    void allSharesFilledTogetherLeaveASixthOfTheHeap() {
        account.shares().forEach(share -> share.take(share.limitBytes()));

        assertThat(account.shares()).noneMatch(MemoryAccount.Share::isFull);
        assertThat(account.shares().stream()
                        .mapToLong(MemoryAccount.Share::usedBytes)
                        .sum())
                .isEqualTo(830_000);
    }

    @Test
    void windowsHaveWhatTablesLeave() {
        MemoryAccount.Share.Holding tables = account.share(MemoryUse.TABLES).newHolding();
        MemoryAccount.Share windows = account.share(MemoryUse.WINDOWS);

        tables.resize(250_000);
        assertThat(windows.limitBytes()).isEqualTo(150_000);
    }

    @Test
    void tablesAndDefinitionsAtTheirLimitsLeaveWindowsTheirFloor() {
        fill(MemoryUse.CATALOG);
        fill(MemoryUse.TABLES);

        assertThat(account.share(MemoryUse.TABLES).usedBytes()).isEqualTo(50_000);
        assertThat(account.share(MemoryUse.WINDOWS).limitBytes()).isEqualTo(100_000);
        assertThat(account.indivisibleStateBytes()).isEqualTo(50_000);
    }

    @Test
    void windowsKeepTheirFloorBesideStoredStateThatIsPastItsShare() {
        account.share(MemoryUse.CATALOG).take(250_000);
        account.share(MemoryUse.TABLES).take(200_000);

        assertThat(account.share(MemoryUse.WINDOWS).limitBytes()).isEqualTo(100_000);
    }

    @Test
    void fillingTheOtherSharesLeavesWindowsRoomAboveWhatTheyUse() {
        MemoryAccount.Share windows = account.share(MemoryUse.WINDOWS);
        windows.take(120_000);
        fill(MemoryUse.TABLES);
        fill(MemoryUse.CATALOG);

        assertThat(windows.limitBytes()).isEqualTo(180_000);
    }

    private void fill(MemoryUse use) {
        account.share(use).take(account.share(use).limitBytes());
    }

    @Test
    void windowsCannotCrowdTablesOutOfTheirHalf() {
        MemoryAccount.Share windows = account.share(MemoryUse.WINDOWS);

        windows.take(120_000);
        assertThat(account.share(MemoryUse.TABLES).limitBytes()).isEqualTo(220_000);
        windows.take(270_000);
        assertThat(account.share(MemoryUse.TABLES).limitBytes()).isEqualTo(200_000);
        account.share(MemoryUse.TABLES).take(100_000);
        assertThat(windows.isFull()).isTrue();
    }

    @Test
    void inAHoldALargeForkMayHaveHalfOfWhatOtherStateLeaves() {
        MemoryAccount large = new MemoryAccount(400L << 20);
        large.share(MemoryUse.WINDOWS).take(50L << 20);

        assertThat(large.mostStateBytes(30L << 20, false)).isEqualTo(40L << 20);
        assertThat(large.mostStateBytes(30L << 20, true)).isEqualTo(70L << 20);
    }
}
