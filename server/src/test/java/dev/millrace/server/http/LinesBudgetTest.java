package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Reading line protocol takes several times its body, which is charged before it is read. */
class LinesBudgetTest {
    private final MemoryAccount account = new MemoryAccount(256 << 20);
    private final BodyBudget budget = new BodyBudget(account);

    @Test
    void oneLargeBodyIsReadAtATime() {
        Bytes first = received(200_000);
        Bytes second = received(200_000);
        long bytes = budget.growForLines(first);

        assertThatThrownBy(() -> budget.growForLines(second)).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        budget.release(bytes);
        budget.release(budget.growForLines(second));
        assertThat(account.share(MemoryUse.BODIES).usedBytes()).isEqualTo(2L * first.length());
    }

    @Test
    void oneThatCanNeverFitIsRefusedForGood() {
        Bytes body = received(600_000);

        assertThatThrownBy(() -> budget.growForLines(body))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        assertThat(account.share(MemoryUse.BODIES).usedBytes()).isEqualTo(body.length());
    }

    private Bytes received(int lines) {
        Bytes body = Bytes.of("p,m=1 kw=1 1800000000\n".repeat(lines).getBytes(StandardCharsets.UTF_8));
        budget.grow(0, body.length());
        return body;
    }
}
