package dev.millrace.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs the test with the given JUnit id, and writes its failure to the given file. It exits with 0 only if the test passed. */
final class OneTest {
    private OneTest() {}

    public static void main(String[] arguments) throws IOException {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectUniqueId(arguments[0]))
                                .build(),
                        listener);
        TestExecutionSummary summary = listener.getSummary();
        boolean passed = summary.getFailures().isEmpty() && summary.getTestsSucceededCount() > 0;
        Files.writeString(
                Path.of(arguments[1]),
                summary.getFailures().stream()
                        .map(failure -> failure.getException().toString())
                        .findFirst()
                        .orElse(passed ? "" : "the test did not run"));
        endDescendantsOf(ProcessHandle.current());
        System.exit(passed ? 0 : 1);
    }

    static void endDescendantsOf(ProcessHandle process) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
    }
}
