package dev.millrace.cli.local;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.millrace.server.NodeProcess;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM flags of a node, or of the storm's driver. Those that depend on no size are in {@link JvmFiles}.
 *
 * @param leastMemoryBytes what a node needs merely to run
 * @param threads about how many a node has
 */
record JvmProfile(List<String> flags, Map<String, String> environment, long leastMemoryBytes, int threads) {
    /** Set by the launcher to the flag that gives Java a class-data archive, or an AOT cache, for these jars. */
    private static final String ARCHIVE_PROPERTY = "millrace.archiveFlag";

    private static final long MIB = 1 << 20;
    private static final int FEW_NODES = 8;
    private static final long MOST_SMALL_START_MIB = 256;
    private static final long MOST_SMALL_YOUNG_MIB = 64;
    private static final long START_MIB_A_CORE = 400;
    private static final long LEAST_LARGE_HEAP = 384 * MIB;
    private static final long MOST_HEAP = 8192 * MIB;
    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");
    private static final Pattern SIZES_THE_HEAP = Pattern.compile("^-Xm|^-XX:.*(RAM|HeapSize|NewSize)");

    /** Its code is then the last word, so it inlines as much as it does by default. And it needs no long warm-up. */
    private static final List<String> ONLY_QUICK_COMPILER = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:C1MaxInlineSize=35",
            "-XX:C1MaxInlineLevel=9",
            "-D" + NodeMain.WARM_UP_MS + "=20000");

    /** For the launcher. Given {@code node} or {@code driver} and then the user's flags, it prints ours, one on each line, after a prefix. */
    public static void main(String[] arguments) throws IOException {
        List<String> userFlags = new ArrayList<>(List.of(arguments).subList(1, arguments.length));
        Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
                .forEach(name -> userFlags.addAll(
                        List.of(System.getenv().getOrDefault(name, "").split("\\s+"))));
        long heapBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxHeapSize")
                .getValue());
        List<String> flags = arguments[0].equals("node")
                ? alone(Machine.cores(null), heapBytes, Machine.freeBytes(), userFlags)
                : driver();
        yieldCollector(flags, userFlags).forEach(flag -> System.out.println("millrace-flag " + flag));
    }

    /** For a node that has its host to itself, and a heap that may grow to this size. */
    static List<String> alone(int cores, long heapBytes, long freeBytes, List<String> userFlags) {
        List<String> flags = new ArrayList<>(List.of("-XX:MaxRAMPercentage=50"));
        flags.addAll(server((double) heapBytes));
        flags.addAll(JvmFiles.forDirtyCards(cores));
        // A heap that grows touches its new pages inside the collector's pauses. So it starts large, if memory is
        // plentiful.
        long startMib = Math.min(4 * START_MIB_A_CORE, Math.min(heapBytes / 3, freeBytes / 6) / MIB);
        if (startMib >= START_MIB_A_CORE && userFlags.stream().noneMatch(SIZES_THE_HEAP.asPredicate())) {
            flags.addAll(startingAt(startMib, youngMib(startMib, cores)));
        }
        return flags;
    }

    private static List<String> driver() {
        List<String> flags = server(1024 * MIB);
        flags.add("-XX:MaxRAMPercentage=25");
        flags.addAll(startingAt(1024, 384));
        return flags;
    }

    private static List<String> server(double heapBytes) {
        List<String> flags = new ArrayList<>(List.of("-XX:+UseG1GC"));
        flags.addAll(JvmFiles.forServers());
        // The collector needs a few regions for itself. On a small heap, large ones would be more than the account
        // leaves it.
        if (heapBytes >= 256 * MIB) {
            flags.add("-XX:G1HeapRegionSize=8m");
        }
        return flags;
    }

    /** A core copies what survives of so much in a short pause. */
    private static long youngMib(long startMib, int cores) {
        return Math.min(100L * cores, startMib / 4);
    }

    private static List<String> startingAt(long heapMib, long youngMib) {
        return List.of("-Xms" + heapMib + "m", "-Xmn" + youngMib + "m", "-D" + FirstHeap.IS_TOUCHED + "=true");
    }

    /** The JVM refuses two collectors. */
    private static List<String> yieldCollector(List<String> flags, List<String> userFlags) {
        List<String> left = new ArrayList<>(flags);
        if (userFlags.stream().anyMatch(COLLECTOR.asMatchPredicate())) {
            left.removeIf(COLLECTOR.asMatchPredicate());
        }
        return left;
    }

    /** For nodes that share these cores and this memory. */
    static JvmProfile choose(int nodes, int cores, long memoryBytes, List<String> userFlags) {
        long heapBytes = heapShare(nodes, memoryBytes);
        if (nodes > Math.max(FEW_NODES, cores) || heapBytes < LEAST_LARGE_HEAP) {
            return small(heapBytes).with(userFlags);
        }
        if (nodes >= cores) {
            // On cores that they all fill, the optimising compiler would take half the machine for minutes.
            return large(heapBytes, 1, userFlags).with(ONLY_QUICK_COMPILER).with(userFlags);
        }
        // A node that counted on all the cores would start more collector and folding threads than could ever run.
        return large(heapBytes, Math.min(cores, 1 + (cores + nodes - 1) / nodes), userFlags)
                .with(userFlags);
    }

    /** For nodes that are each held to a core of their own, and share this memory. */
    static JvmProfile onACoreEach(int nodes, long memoryBytes, List<String> userFlags) {
        long heapBytes = heapShare(nodes, memoryBytes);
        return (heapBytes < LEAST_LARGE_HEAP ? small(heapBytes) : large(heapBytes, 1, userFlags)).with(userFlags);
    }

    private static long heapShare(int nodes, long memoryBytes) {
        return Math.min(memoryBytes / 2 / nodes, MOST_HEAP);
    }

    static JvmProfile forShortLife() {
        return small(256 * MIB).with(List.of("-Xmn64m"));
    }

    /** The user's own flags go last, so that they win. */
    private JvmProfile with(List<String> userFlags) {
        List<String> flags = yieldCollector(this.flags, userFlags);
        if (sizeOf("-Xms", flags) > sizeOf("-Xmx", userFlags)) {
            // The JVM would refuse to start.
            flags.removeIf(
                    flag -> flag.startsWith("-Xms") || flag.startsWith("-Xmn") || flag.contains(FirstHeap.IS_TOUCHED));
        }
        flags.add("-XX:-UsePerfData");
        flags.addAll(userFlags);
        return new JvmProfile(flags, environment, leastMemoryBytes, threads);
    }

    /** The bytes that the last such flag gives, or infinity if there is none. */
    private static double sizeOf(String option, List<String> flags) {
        Pattern size = Pattern.compile(option + "(\\d+)([kmgtKMGT]?)");
        double bytes = Double.POSITIVE_INFINITY;
        for (String flag : flags) {
            Matcher match = size.matcher(flag);
            if (match.matches()) {
                int power =
                        List.of("", "k", "m", "g", "t").indexOf(match.group(2).toLowerCase(Locale.ROOT));
                bytes = Math.scalb(Double.parseDouble(match.group(1)), 10 * power);
            }
        }
        return bytes;
    }

    /** The heap may grow well past what the node plans on, but only the few nodes that get a huge request use that. */
    private static JvmProfile small(long shareBytes) {
        // Planning on less than there is would split ordinary queries into slices.
        long plannedBytes = Math.max(64 * MIB, shareBytes);
        long plannedMib = plannedBytes / MIB;
        long youngMib = Math.min(plannedMib / 16, MOST_SMALL_YOUNG_MIB);
        List<String> flags = new ArrayList<>(List.of(
                "-XX:+UseSerialGC",
                "-Xms" + (youngMib + Math.min(plannedMib, MOST_SMALL_START_MIB)) + "m",
                "-Xmn" + youngMib + "m",
                "-Xmx" + Math.max(768, plannedMib) + "m",
                "-D" + NodeProcess.PLANNED_MEMORY + "=" + plannedBytes,
                "-XX:ActiveProcessorCount=1",
                "-XX:TieredStopAtLevel=1",
                "-D" + NodeMain.WARM_UP_MS + "=0",
                "-XX:ReservedCodeCacheSize=32m"));
        String archive = System.getProperty(ARCHIVE_PROPERTY);
        if (archive != null) {
            // A relocated archive is rewritten in memory, so each node would have its own 27 MB copy.
            flags.addAll(List.of(archive, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        }
        return new JvmProfile(flags, Map.of("MALLOC_ARENA_MAX", "1"), 48 * MIB, 18);
    }

    private static JvmProfile large(long heapBytes, int share, List<String> userFlags) {
        long startMib = Math.min(heapBytes / MIB, START_MIB_A_CORE * Math.min(Math.max(share, 2), 4));
        List<String> flags = server(sizeOf("(?:-Xmx|-XX:MaxHeapSize=)", userFlags));
        flags.add("-XX:ActiveProcessorCount=" + share);
        flags.addAll(JvmFiles.forDirtyCards(share));
        flags.addAll(startingAt(startMib, youngMib(startMib, share)));
        flags.add("-Xmx" + heapBytes / MIB + "m");
        String archive = System.getProperty(ARCHIVE_PROPERTY);
        if (archive != null) {
            flags.add(archive);
        }
        return new JvmProfile(flags, Map.of(), 160 * MIB, 32 + 3 * share);
    }
}
