package dev.millrace.cli.local;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.millrace.cli.CommandFailure;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** What this machine can spare. Where it does not say, as outside Linux, it is taken to have enough. */
public final class Machine {
    /** A node that was just killed keeps its ports until its last thread has left the kernel. */
    private static final Duration PORT_PATIENCE = Duration.ofSeconds(2);

    private static final int SOCKETS_EXPECTED = 4096;

    private Machine() {}

    /** A container's limit, if it has one. */
    static long memoryBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    }

    static long freeBytes() throws IOException {
        long availableKib = number("/proc/meminfo", "MemAvailable:\\s+(\\d+)").orElse(Long.MAX_VALUE);
        return Math.min(memoryBytes() >> 10, availableKib) << 10;
    }

    /** How many cores a list such as {@code 0-3,8} names, or for null, how many this process has. */
    static int cores(@Nullable String cpus) {
        return cpus == null
                ? Runtime.getRuntime().availableProcessors()
                : CoreList.parse(cpus).cardinality();
    }

    /**
     * Linux doubles a process's table of open files when it is full, and each time no thread can open or accept anything for tens of
     * milliseconds. It never shrinks, so filling it once keeps that from the first crowd of connections.
     */
    public static void makeRoomForSockets() {
        List<SocketChannel> unconnected = new ArrayList<>();
        try {
            long most = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                    ? Math.min(SOCKETS_EXPECTED, unix.getMaxFileDescriptorCount() / 4)
                    : 0;
            while (unconnected.size() < most) {
                unconnected.add(SocketChannel.open());
            }
        } catch (IOException noMore) {
            // Then the table is as large as it can be.
        } finally {
            unconnected.forEach(IOUtils::closeQuietly);
        }
    }

    static boolean hasProgram(String name) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(":"))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, name)));
    }

    static void checkRoomFor(int nodes, JvmProfile profile) throws IOException {
        long neededMib = (nodes * profile.leastMemoryBytes()) >> 20;
        long freeMib = freeBytes() >> 20;
        if (neededMib > freeMib) {
            throw new CommandFailure(
                    nodes + " more nodes need " + neededMib + " MiB of memory, and " + freeMib + " MiB is free");
        }
        long neededThreads = (long) nodes * profile.threads();
        long freeThreads = freeThreads();
        if (neededThreads > freeThreads) {
            throw new CommandFailure(nodes + " more nodes need about " + neededThreads
                    + " threads, and the system allows " + freeThreads + " more");
        }
    }

    /** Waits briefly for both of a node's ports, and returns one that stays in use. */
    static Optional<InetSocketAddress> busyPort(Address node) {
        long giveUpAt = System.nanoTime() + PORT_PATIENCE.toNanos();
        for (InetSocketAddress socket : List.of(node.httpSocket(), node.peerSocket())) {
            while (!FreePorts.isFree(socket)) {
                if (System.nanoTime() > giveUpAt) {
                    return Optional.of(socket);
                }
                pause();
            }
        }
        return Optional.empty();
    }

    /** The gap between two looks at something that is awaited. */
    static void pause() {
        pause(20);
    }

    static void pause(long ms) {
        LockSupport.parkNanos(ms * 1_000_000);
        if (Thread.currentThread().isInterrupted()) {
            throw new CommandFailure("interrupted");
        }
    }

    /** For nodes that listen at once. The system chooses them, so that no real node that is about to start loses its port. */
    static List<Address> freeAddresses(String host, int count) throws IOException {
        List<Address> found = new ArrayList<>();
        while (found.size() < count) {
            try (ServerSocket any = new ServerSocket(0, 1, InetAddress.getByName(host))) {
                Address address = new Address(host, any.getLocalPort());
                if (FreePorts.isFree(address.peerSocket())
                        && found.stream().allMatch(other -> Math.abs(other.port() - address.port()) > 1)) {
                    found.add(address);
                }
            }
        }
        return found;
    }

    private static long freeThreads() throws IOException {
        long inSystem = number("/proc/loadavg", "/(\\d+)").orElse(0);
        long inGroup = number("/sys/fs/cgroup/pids.current", "(\\d+)").orElse(0);
        return LongStream.of(
                        limit("/proc/sys/kernel/pid_max") - inSystem,
                        limit("/proc/sys/kernel/threads-max") - inSystem,
                        limit("/sys/fs/cgroup/pids.max") - inGroup,
                        number("/proc/self/limits", "Max processes\\s+(\\d+)").orElse(Long.MAX_VALUE))
                .min()
                .orElseThrow();
    }

    private static long limit(String file) throws IOException {
        return number(file, "(\\d+)").orElse(Long.MAX_VALUE);
    }

    private static OptionalLong number(String file, String pattern) throws IOException {
        if (!Files.isReadable(Path.of(file))) {
            return OptionalLong.empty();
        }
        // Read by lines, because a file under /proc/sys gives nothing to a second read.
        Matcher found = Pattern.compile(pattern).matcher(String.join("\n", Files.readAllLines(Path.of(file))));
        return found.find() ? OptionalLong.of(Long.parseLong(found.group(1))) : OptionalLong.empty();
    }
}
