package dev.millrace.cli.local;

import java.io.File;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Keeps the optimising compiler to a few of the process's cores. New work gives it a long queue, and with a thread on most cores it
 * would delay the very work that it is to speed up. A lower priority does not prevent that, since the kernel wakes threads on idle cores.
 */
final class CompilerCores {
    private static final int CORES_FOR_ONE = 4;

    /** Counted in the compilers' own time, so that it lasts until the first real work, however late that comes. */
    private static final long CONFINED_FOR_MS = 24_000;

    private static final File THREADS = new File("/proc/self/task");
    private static final String THREAD_NAME = "C2 Compiler";

    private CompilerCores() {}

    /** Returns once the compiler is free again. Does nothing without Linux and {@code taskset}, which costs only delay. */
    static void confineForFirstWork() {
        if (!THREADS.isDirectory() || !Machine.hasProgram("taskset")) {
            return;
        }
        String all = CoreList.allowed();
        moveTo(shareOf(all));
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        long until = compilers.getTotalCompilationTime() + CONFINED_FOR_MS;
        while (compilers.getTotalCompilationTime() < until) {
            Machine.pause(1000);
        }
        moveTo(all);
    }

    private static void moveTo(String cores) {
        for (File thread : Objects.requireNonNullElse(THREADS.listFiles(), new File[0])) {
            try {
                if (Files.readString(thread.toPath().resolve("comm")).startsWith(THREAD_NAME)) {
                    new ProcessBuilder("taskset", "-c", "-p", cores, thread.getName())
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start();
                }
            } catch (IOException threadHasEnded) {
                // Then it takes no core.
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
