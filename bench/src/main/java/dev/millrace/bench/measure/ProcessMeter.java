package dev.millrace.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The CPU and memory that some processes use between the first sample and the last. They may come and go. */
public final class ProcessMeter {
    /**
     * What the processes used.
     *
     * @param cores CPU seconds a second, user and system, all processes together
     * @param meanMemoryMb each process's resident memory, at the sample where the total was highest; 0 off Linux
     */
    public record Usage(double cores, long meanMemoryMb, long largestMemoryMb) {}

    private final Supplier<List<Long>> pids;
    private final Map<Long, Duration> cpuSoFar = new HashMap<>();
    private Duration cpuUsed = Duration.ZERO;
    private int samples;
    private long firstNanos;
    private long lastNanos;
    private long meanMemoryKb;
    private long largestMemoryKb;

    public ProcessMeter(Supplier<List<Long>> pids) {
        this.pids = pids;
    }

    public synchronized void sample() {
        boolean first = samples++ == 0;
        lastNanos = System.nanoTime();
        firstNanos = first ? lastNanos : firstNanos;
        List<Long> current = pids.get();
        long totalKb = 0;
        for (long pid : current) {
            ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpu -> {
                        Duration before = cpuSoFar.getOrDefault(pid, first ? cpu : Duration.ZERO);
                        cpuUsed = cpuUsed.plus(cpu.minus(before));
                        cpuSoFar.put(pid, cpu);
                    });
            long residentKb = residentKb(pid);
            totalKb += residentKb;
            largestMemoryKb = Math.max(largestMemoryKb, residentKb);
        }
        meanMemoryKb = Math.max(meanMemoryKb, totalKb / Math.max(1, current.size()));
    }

    public synchronized Usage usage() {
        double cores = lastNanos == firstNanos ? 0 : (double) cpuUsed.toNanos() / (lastNanos - firstNanos);
        return new Usage(Math.round(cores * 100) / 100.0, meanMemoryKb / 1024, largestMemoryKb / 1024);
    }

    private static long residentKb(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0; // The process was killed, or there is no /proc.
        }
    }
}
