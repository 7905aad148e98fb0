package dev.millrace.server.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** How busy the cores are that this process shares with others, as Linux tells it. Safe from any thread. */
final class SharedCores {
    private static final String MASK = "Cpus_allowed:";
    private static final String CORE = "cpu";

    // The fields of a core's line, after its name: user, nice, system, idle, iowait, irq, softirq and steal.
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    private final Path stat;

    /** A bit for each core. It is zero if none is shared. */
    private final BigInteger shared;

    private long usedTicks;
    private long allTicks;

    /** A process that may run on more cores than it counts on is taken to share them all. */
    SharedCores(Path proc, int countedOn) {
        stat = proc.resolve("stat");
        BigInteger allowed = allowedBy(proc.resolve("self/status"));
        shared = allowed.bitCount() > countedOn ? allowed : BigInteger.ZERO;
        busyShare();
    }

    /** Since the last call. Time that the host took counts as idle. */
    synchronized double busyShare() {
        if (shared.signum() == 0) {
            return 0;
        }
        long used = 0;
        long all = 0;
        try (BufferedReader lines = Files.newBufferedReader(stat)) {
            lines.readLine(); // The sum of all cores.
            for (String line = lines.readLine(); line != null && line.startsWith(CORE); line = lines.readLine()) {
                if (shared.testBit(Integer.parseInt(line, CORE.length(), line.indexOf(' '), 10))) {
                    String[] fields = line.split(" ", -1);
                    for (int field = 1; field <= STEAL; field++) {
                        long ticks = Long.parseLong(fields[field]);
                        all += ticks;
                        used += field == IDLE || field == IO_WAIT || field == STEAL ? 0 : ticks;
                    }
                }
            }
        } catch (IOException unreadable) {
            return 0;
        }
        double share = all > allTicks ? (double) (used - usedTicks) / (all - allTicks) : 0;
        usedTicks = used;
        allTicks = all;
        return share;
    }

    private static BigInteger allowedBy(Path status) {
        try {
            return Files.readAllLines(status).stream()
                    .filter(line -> line.startsWith(MASK))
                    .map(line ->
                            new BigInteger(line.substring(MASK.length()).strip().replace(",", ""), 16))
                    .findFirst()
                    .orElse(BigInteger.ZERO);
        } catch (IOException notLinux) {
            return BigInteger.ZERO;
        }
    }
}
