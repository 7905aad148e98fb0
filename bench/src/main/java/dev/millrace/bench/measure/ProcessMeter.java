package dev.millrace.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Supplier;

/** The CPU that some processes use between the first sample and the last, and their memory. They may come and go. */
public final class ProcessMeter {
    /**
     * What the processes used.
     *
     * @param cores CPU seconds a second, user and system, all processes together
     * @param meanMemoryMb each one's proportional set size, which counts a shared page once; 0 off Linux
     */
    public record Usage(double cores, long meanMemoryMb, long largestMemoryMb) {}

    private final Supplier<List<Long>> pids;
    private final Map<Long, Duration> cpuSoFar = new HashMap<>();
    private final LongSummaryStatistics memoryMb = new LongSummaryStatistics();
    private Duration cpuUsed = Duration.ZERO;
    private int samples;
    private long firstNanos;
    private long lastNanos;

    public ProcessMeter(Supplier<List<Long>> pids) {
        this.pids = pids;
    }

    public void sampleCpu() {
        boolean first = samples++ == 0;
        lastNanos = System.nanoTime();
        firstNanos = first ? lastNanos : firstNanos;
        for (long pid : pids.get()) {
            ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpu -> {
                        Duration before = cpuSoFar.getOrDefault(pid, first ? cpu : Duration.ZERO);
                        cpuUsed = cpuUsed.plus(cpu.minus(before));
                        cpuSoFar.put(pid, cpu);
                    });
        }
    }

    /** This walks each process's page tables under their lock, so do it only when nothing is being timed. */
    public void sampleMemory() {
        pids.get().forEach(pid -> memoryMb.accept(proportionalKb(pid) / 1024));
    }

    public Usage usage() {
        double cores = lastNanos == firstNanos ? 0 : (double) cpuUsed.toNanos() / (lastNanos - firstNanos);
        return new Usage(
                Math.round(cores * 100) / 100.0, Math.round(memoryMb.getAverage()), Math.max(0, memoryMb.getMax()));
    }

    /** Resident size would count ZGC's heap up to three times, once for each of its mappings. */
    private static long proportionalKb(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0; // The process has gone, or there is no /proc.
        }
    }
}
