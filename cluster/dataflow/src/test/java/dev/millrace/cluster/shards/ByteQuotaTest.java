package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByteQuotaTest {
    private static final long LIMIT = 6400;

    private long nowMs;
    private final ByteQuota quota = new ByteQuota(() -> LIMIT, () -> nowMs);
    private final ByteQuota.Claim holder = quota.newClaim();
    private final ByteQuota.Claim first = quota.newClaim();
    private final ByteQuota.Claim second = quota.newClaim();

    @Test
    void anUrgentClaimGoesFirst() {
        assertThat(holder.tryHold(LIMIT)).isTrue();
        assertThat(first.tryHold(LIMIT)).isFalse();
        assertThat(second.tryHold(LIMIT, true)).isFalse();
        holder.release();
        assertThat(first.tryHold(LIMIT)).isFalse();
        assertThat(second.tryHold(LIMIT, true)).isTrue();
    }

    @Test
    void oneThatStopsAskingHoldsNobodyUp() {
        assertThat(holder.tryHold(LIMIT)).isTrue();
        assertThat(first.tryHold(LIMIT)).isFalse();
        holder.release();
        assertThat(second.tryHold(LIMIT)).isFalse();
        nowMs += 1000;
        assertThat(second.tryHold(LIMIT)).isTrue();
    }

    @Test
    void smallClaimsPassLargeOnesWithinARoomOfTheirOwn() {
        assertThat(holder.tryHold(LIMIT)).isTrue();
        int granted = 0;
        while (quota.newClaim().tryHold(100)) {
            granted++;
        }
        assertThat(granted).isEqualTo(16);
    }
}
