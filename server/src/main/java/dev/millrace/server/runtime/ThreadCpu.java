package dev.millrace.server.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time of a process by kind of thread, as Linux tells it. Java itself does not show its compilers' and its collector's threads.
 * It costs nothing between readings. Safe from any thread.
 */
public final class ThreadCpu {
    public static final ThreadCpu OF_PROCESS = new ThreadCpu(Path.of("/proc/self"));

    /** How the names of the optimising compiler's threads begin. */
    public static final String OPTIMISER = "C2 Compiler";

    private static final long MS_PER_CLOCK_TICK = 10;

    /** Where {@code utime} is among the fields that follow the name. {@code stime} is next. */
    private static final int USER_TIME_FIELD = 11;

    private record Stat(String name, long cpuMs) {}

    private final Path process;
    private final Map<ThreadKind, Long> totalsMs = new EnumMap<>(ThreadKind.class);
    private Map<Path, Long> lastMs = Map.of();
    private volatile @Nullable List<Path> optimiserThreads;

    ThreadCpu(Path process) {
        this.process = process;
    }

    /** No total ever falls. What a thread used between the last reading and its end counts as other. Empty if there is no /proc. */
    public synchronized Map<ThreadKind, Long> readMs() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
            long processMs = statOf(process).cpuMs();
            Map<Path, Long> nowMs = new HashMap<>();
            threads.forEach(thread -> count(thread, nowMs));
            lastMs = nowMs;
            long countedMs =
                    totalsMs.values().stream().mapToLong(Long::longValue).sum();
            totalsMs.merge(ThreadKind.OTHER, Math.max(0, processMs - countedMs), Long::sum);
            return new EnumMap<>(totalsMs);
        } catch (IOException e) {
            return Map.of();
        }
    }

    /** Cheap enough for the loop. It counts the threads that there were at the first call, which are all if their number is fixed. */
    long readOptimiserMs() {
        List<Path> threads = optimiserThreads;
        if (threads == null) {
            threads = Stream.of(Objects.requireNonNullElse(
                            process.resolve("task").toFile().listFiles(), new File[0]))
                    .map(File::toPath)
                    .filter(thread -> statIfAlive(thread)
                            .filter(stat -> stat.name().startsWith(OPTIMISER))
                            .isPresent())
                    .toList();
            optimiserThreads = threads;
        }
        return threads.stream()
                .mapToLong(thread -> statIfAlive(thread).map(Stat::cpuMs).orElse(0L))
                .sum();
    }

    private void count(Path thread, Map<Path, Long> nowMs) {
        statIfAlive(thread).ifPresent(stat -> {
            nowMs.put(thread, stat.cpuMs());
            long usedMs = Math.max(0, stat.cpuMs() - lastMs.getOrDefault(thread, 0L));
            totalsMs.merge(ThreadKind.of(stat.name()), usedMs, Long::sum);
        });
    }

    private static Optional<Stat> statIfAlive(Path thread) {
        try {
            return Optional.of(statOf(thread));
        } catch (IOException hasEnded) {
            return Optional.empty();
        }
    }

    /** The name is in brackets, and may itself hold spaces and brackets. */
    private static Stat statOf(Path folder) throws IOException {
        String line = Files.readString(folder.resolve("stat"), StandardCharsets.ISO_8859_1);
        int nameEnd = line.lastIndexOf(')');
        String[] fields = line.substring(nameEnd + 2).split(" ", -1);
        long clockTicks = Long.parseLong(fields[USER_TIME_FIELD]) + Long.parseLong(fields[USER_TIME_FIELD + 1]);
        return new Stat(line.substring(line.indexOf('(') + 1, nameEnd), clockTicks * MS_PER_CLOCK_TICK);
    }
}
