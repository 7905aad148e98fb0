package dev.millrace.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a {@link KnownBug} in a JVM of its own, and skips it here with the outcome as the reason. */
final class ExpectedFailure implements ExecutionCondition {
    private static final String MODE = "millrace.knownBugs";

    /**
     * This mode shows a marked test's own failure. It is off because open bugs would fail the build. Turn it on while fixing one.
     * No gain was measured, and it has no journal entry.
     */
    private static final String STRICT = "strict";

    private static final int MOST_REASON_CHARS = 300;

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
        Method test = context.getRequiredTestMethod();
        KnownBug bug = test.getAnnotation(KnownBug.class);
        if (bug == null || STRICT.equals(System.getProperty(MODE))) {
            return ConditionEvaluationResult.enabled("it runs as an ordinary test");
        }
        String reason = "Known bug %s (%s.%s) %s"
                .formatted(
                        bug.value(),
                        context.getRequiredTestClass().getSimpleName(),
                        test.getName(),
                        outcomeOf(context.getUniqueId(), bug));
        System.out.println(reason);
        return ConditionEvaluationResult.disabled(reason);
    }

    static String outcomeOf(String testId, KnownBug bug) {
        List<String> flags =
                List.of("-Xmx" + bug.heapMib() + "m", "-XX:+ExitOnOutOfMemoryError", "-D" + MODE + "=" + STRICT);
        try {
            return OwnJvm.run(testId, flags, bug.seconds())
                    .map(failure -> failure.replaceAll("\\s+", " "))
                    .map(words -> "still shows: " + words.substring(0, Math.min(words.length(), MOST_REASON_CHARS)))
                    .orElse("did not show in this run. If it is fixed, take the mark away");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return "was interrupted";
        }
    }
}
