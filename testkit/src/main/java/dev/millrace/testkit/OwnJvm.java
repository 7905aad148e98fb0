package dev.millrace.testkit;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Runs one test in a new JVM, which is ended with all that it started when its time is up. */
final class OwnJvm {
    static final String TIMED_OUT = "no end within ";

    private OwnJvm() {}

    /** Says how it failed, unless it passed. */
    static Optional<String> run(String testId, List<String> flags, int seconds)
            throws IOException, InterruptedException {
        Path verdict = Files.createTempFile("one-test", ".txt");
        Process child = new ProcessBuilder(command(testId, flags, verdict))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            if (!child.waitFor(seconds, TimeUnit.SECONDS)) {
                return Optional.of(TIMED_OUT + seconds + " s");
            }
            String failure = Files.readString(verdict, StandardCharsets.UTF_8);
            return child.exitValue() == 0
                    ? Optional.empty()
                    : Optional.of(failure.isEmpty() ? "exit code " + child.exitValue() : failure);
        } finally {
            OneTest.endDescendantsOf(child.toHandle());
            child.destroyForcibly().onExit().join();
            Files.delete(verdict);
        }
    }

    private static List<String> command(String testId, List<String> flags, Path verdict) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("millrace."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        // It inlines as this one does, which spares it most of its compiling.
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("-XX:") && flag.contains("Inline"))
                .forEach(command::add);
        command.addAll(flags);
        command.addAll(List.of("-XX:-UsePerfData", "-ea", "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(OneTest.class.getName(), testId, verdict.toString()));
        return command;
    }
}
