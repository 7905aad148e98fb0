package dev.millrace.cli.local;

import dev.millrace.server.runtime.ThreadCpu;
import java.io.File;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the optimising compiler out of the way. New work gives it a long queue, and with a thread on most cores it would delay the very
 * work that it is to speed up. It does nothing without Linux, {@code taskset} and {@code renice}, which costs only delay.
 */
final class Optimiser {
    private static final int CORES_FOR_ONE = 4;

    /** Counted in the compilers' own time, so that it lasts until the first real work, however late that comes. */
    private static final long CONFINED_FOR_MS = 24_000;

    private static final File THREADS = new File("/proc/self/task");

    /** That of the threads which fold. With less, a node that is busy with cold code would stay so. */
    private static final String NICENESS = "5";

    /** That of the warm-up's load. */
    private static final String WARMING_ON_ONE_CORE = "10";

    /** On one core it can run only in place of the node. So it has what the node leaves, and little of a core that is full. */
    private static final String NICENESS_ON_ONE_CORE = "15";

    private final CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    private final boolean hasOneCore = Runtime.getRuntime().availableProcessors() == 1;
    private boolean wasConfined;
    private long freeAtMs = Long.MAX_VALUE;

    /**
     * Until it is confined it outranks the warm-up's load by far, so that no more of that runs than keeps it busy. But one core has no time for
     * both, and it matters more that no code is left to the interpreter.
     */
    void begin() {
        if (hasOneCore) {
            applyToThreads("renice", WARMING_ON_ONE_CORE, "-p");
        }
    }

    /** Keeps it to a few cores for a while from now. A low priority is not enough, since the kernel wakes threads on idle cores. */
    void confine() {
        if (compilers == null || !THREADS.isDirectory()) {
            return;
        }
        if (!wasConfined) {
            applyToThreads("renice", hasOneCore ? NICENESS_ON_ONE_CORE : NICENESS, "-p");
            applyToThreads("taskset", "-c", "-p", shareOf(CoreList.allowed()));
        }
        wasConfined = true;
        freeAtMs = compilers.getTotalCompilationTime() + CONFINED_FOR_MS;
    }

    void freeIfDue() {
        if (wasConfined && compilers.getTotalCompilationTime() >= freeAtMs) {
            freeAtMs = Long.MAX_VALUE;
            applyToThreads("taskset", "-c", "-p", CoreList.allowed());
        }
    }

    private static void applyToThreads(String... command) {
        for (File thread : Objects.requireNonNullElse(THREADS.listFiles(), new File[0])) {
            try {
                if (Files.readString(thread.toPath().resolve("comm")).startsWith(ThreadCpu.OPTIMISER)) {
                    new ProcessBuilder(Stream.concat(Stream.of(command), Stream.of(thread.getName()))
                                    .toList())
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start();
                }
            } catch (IOException absent) {
                // The thread has ended, or the machine lacks the program.
            }
        }
    }

    /** The last ones, so that nodes which share cores share these too. */
    static String shareOf(String cores) {
        int[] all = CoreList.parse(cores).stream().toArray();
        return Arrays.stream(all, all.length - Math.max(1, all.length / CORES_FOR_ONE), all.length)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }
}
