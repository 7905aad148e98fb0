package dev.millrace.server.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ToLongFunction;

/** What other processes, and the host's other guests, take of this process's cores, as Linux tells it. Safe from any thread. */
final class SharedCores {
    private static final String MASK = "Cpus_allowed:";
    private static final String CORE = "cpu";

    // The fields of a core's line, after its name: user, nice, system, idle, iowait, irq, softirq and steal.
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    /** In the kernel's ticks. */
    private record Times(long used, long stolen, long all) {
        static final Times NONE = new Times(0, 0, 0);

        double shareSince(Times earlier, ToLongFunction<Times> part) {
            return all > earlier.all
                    ? (double) (part.applyAsLong(this) - part.applyAsLong(earlier)) / (all - earlier.all)
                    : 0;
        }
    }

    private final Path stat;

    /** A bit for each core. It is zero without Linux. */
    private final BigInteger allowed;

    private final boolean areShared;
    private Times atLastBusy;
    private Times atLastStolen;

    /** A process that may run on more cores than it counts on is taken to share them all. */
    SharedCores(Path proc, int countedOn) {
        stat = proc.resolve("stat");
        allowed = allowedBy(proc.resolve("self/status"));
        areShared = allowed.bitCount() > countedOn;
        atLastBusy = atLastStolen = read();
    }

    /** Of the time that the host has given them since the last call. What it took could not have been used. */
    synchronized double busyShare() {
        Times before = atLastBusy;
        atLastBusy = areShared ? read() : before;
        double given = 1 - atLastBusy.shareSince(before, Times::stolen);
        return given > 0 ? atLastBusy.shareSince(before, Times::used) / given : 0;
    }

    /** What the host has taken since the last call. */
    synchronized double stolenShare() {
        Times before = atLastStolen;
        atLastStolen = read();
        return atLastStolen.shareSince(before, Times::stolen);
    }

    private Times read() {
        long used = 0;
        long stolen = 0;
        long all = 0;
        try (BufferedReader lines = Files.newBufferedReader(stat)) {
            lines.readLine(); // The sum of all cores.
            for (String line = lines.readLine(); line != null && line.startsWith(CORE); line = lines.readLine()) {
                if (allowed.testBit(Integer.parseInt(line, CORE.length(), line.indexOf(' '), 10))) {
                    String[] fields = line.split(" ", -1);
                    for (int field = 1; field <= STEAL; field++) {
                        long ticks = Long.parseLong(fields[field]);
                        all += ticks;
                        used += field == IDLE || field == IO_WAIT || field == STEAL ? 0 : ticks;
                        stolen += field == STEAL ? ticks : 0;
                    }
                }
            }
        } catch (IOException unreadable) {
            return Times.NONE;
        }
        return new Times(used, stolen, all);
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
