package dev.millrace.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.workload.Measure;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.StormQuery;
import org.junit.jupiter.api.Test;

class SubscriptionCheckTest {
    private final Findings findings = new Findings();
    private final SubscriptionCheck check = new SubscriptionCheck(findings);
    private final SubscriptionCheck.Position query =
            new SubscriptionCheck.Position(new StormQuery(1, QueryKind.ALERT, 0, Measure.VOLTAGE, 200, 1, 1));

    @Test
    void acceptsLinesInOrder() {
        check.onWindow(query, 100);
        check.onProgress(100);
        check.onProgress(100);
        check.onWindow(query, 101);
        check.onEnd(query, 200);

        assertThat(findings.wrong()).isZero();
    }

    @Test
    void catchesRepeatsAndDisorder() {
        check.onWindow(query, 100);
        check.onWindow(query, 100);
        check.onWindow(query, 90);

        assertThat(findings.wrong()).isEqualTo(2);
    }

    @Test
    void catchesProgressThatWasNotTrue() {
        check.onProgress(100);
        check.onWindow(query, 100);
        check.onProgress(99);

        assertThat(findings.wrong()).isEqualTo(2);
    }

    @Test
    void catchesLinesAfterTheEnd() {
        check.onEnd(query, 200);
        check.onWindow(query, 100);
        check.onEnd(query, 200);

        assertThat(findings.wrong()).isEqualTo(2);
    }
}
