package dev.millrace.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a {@link KnownBug} in a JVM of its own, and skips it here with the outcome as the reason. */
final class ExpectedFailure implements ExecutionCondition {
    private static final String MODE = "millrace.knownBugs";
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
        try {
            Path verdict = Files.createTempFile("known-bug", ".txt");
            Process child = new ProcessBuilder(command(testId, bug, verdict))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                if (!child.waitFor(bug.seconds(), TimeUnit.SECONDS)) {
                    return "still shows: no end within " + bug.seconds() + " s";
                }
                return describe(child.exitValue(), Files.readString(verdict, StandardCharsets.UTF_8));
            } finally {
                OneTest.endDescendantsOf(child.toHandle());
                child.destroyForcibly().onExit().join();
                Files.delete(verdict);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return "was interrupted";
        }
    }

    private static String describe(int exitCode, String failure) {
        if (exitCode == 0) {
            return "did not show in this run. If it is fixed, take the mark away";
        }
        String words = failure.isEmpty() ? "exit code " + exitCode : failure.replaceAll("\\s+", " ");
        return "still shows: " + words.substring(0, Math.min(words.length(), MOST_REASON_CHARS));
    }

    private static List<String> command(String testId, KnownBug bug, Path verdict) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx" + bug.heapMib() + "m", "-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData", "-ea"));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("millrace."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        command.addAll(List.of("-D" + MODE + "=" + STRICT, "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(OneTest.class.getName(), testId, verdict.toString()));
        return command;
    }
}
