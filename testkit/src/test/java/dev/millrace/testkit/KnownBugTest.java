package dev.millrace.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

class KnownBugTest {
    /** The build leaves nested classes out, so only the test below runs these. */
    static class Samples {
        @Test
        @KnownBug("X1")
        void fails() {
            assertThat(1 + 1).as("the sum").isEqualTo(3);
        }

        @Test
        @KnownBug(value = "X2", seconds = 1)
        void hangs() throws InterruptedException {
            Thread.sleep(Long.MAX_VALUE);
        }

        @Test
        @KnownBug(value = "X3", heapMib = 32)
        void fillsTheHeap() {
            assertThat(new long[1 << 24]).isNotEmpty();
        }

        @Test
        @KnownBug("X4")
        void passes() {
            assertThat(1 + 1).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "fails, X1, the sum",
        "hangs, X2, no end within 1 s",
        "fillsTheHeap, X3, exit code 3",
        "passes, X4, did not show"
    })
    void everyOutcomeIsASkipThatNamesTheBug(String method, String bug, String outcome) {
        List<String> reasons = new ArrayList<>();
        TestExecutionListener listener = new TestExecutionListener() {
            @Override
            public void executionSkipped(TestIdentifier test, String reason) {
                reasons.add(reason);
            }
        };
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectMethod(Samples.class, method))
                                .build(),
                        listener);
        assertThat(reasons).singleElement().asString().contains(bug, outcome);
    }
}
