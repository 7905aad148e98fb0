package dev.millrace.cli.local;

import dev.millrace.server.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The JVM flags for each node of a local cluster.
 *
 * @param leastMemoryBytes what a node needs merely to run
 * @param threads about how many a node has
 */
record JvmProfile(List<String> flags, Map<String, String> environment, long leastMemoryBytes, int threads) {
    /** Set by the launcher to the flag that gives Java a class-data archive, or an AOT cache, for these jars. */
    private static final String ARCHIVE_PROPERTY = "millrace.archiveFlag";

    /** Set by the launcher to the flags that it gives a node of its own. */
    private static final String SERVER_FLAGS_PROPERTY = "millrace.serverFlags";

    /** Set by the launcher to a file that keeps the optimising compiler to the engine. */
    private static final String DIRECTIVES_PROPERTY = "millrace.oneCoreDirectives";

    private static final long MIB = 1 << 20;
    private static final int FEW_NODES = 8;
    private static final long MOST_SMALL_START_MIB = 256;
    private static final long MOST_SMALL_YOUNG_MIB = 64;
    private static final long LEAST_LARGE_HEAP = 384 * MIB;
    private static final long MOST_HEAP = 8192 * MIB;
    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");

    /** For nodes that share these cores and this memory. */
    static JvmProfile choose(int nodes, int cores, long memoryBytes, List<String> userFlags) {
        long heapBytes = Math.min(memoryBytes / 2 / nodes, MOST_HEAP);
        return (nodes > Math.max(FEW_NODES, cores) || heapBytes < LEAST_LARGE_HEAP
                        ? small(heapBytes)
                        : large(heapBytes, nodes, cores))
                .with(userFlags);
    }

    /** The user's flags, after those that the launcher gives a node on a machine with one core. */
    static List<String> onOneCore(List<String> userFlags) {
        List<String> flags = new ArrayList<>(List.of("-XX:ActiveProcessorCount=1"));
        if (userFlags.stream().noneMatch(COLLECTOR.asMatchPredicate())) {
            flags.addAll(List.of("-XX:+UseSerialGC", "-XX:SurvivorRatio=3", "-XX:MaxTenuringThreshold=3"));
        }
        String directives = System.getProperty(DIRECTIVES_PROPERTY);
        if (directives != null) {
            // A core of its own must carry high rates too, so the engine does get the optimising compiler.
            flags.addAll(List.of(
                    "-XX:TieredStopAtLevel=4",
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:CompilerDirectivesFile=" + directives));
        }
        flags.addAll(userFlags);
        return flags;
    }

    static JvmProfile forShortLife() {
        return small(256 * MIB).with(List.of("-Xmn64m"));
    }

    /** The user's own flags go last, so that they win. */
    private JvmProfile with(List<String> userFlags) {
        List<String> flags = new ArrayList<>(this.flags);
        if (userFlags.stream().anyMatch(COLLECTOR.asMatchPredicate())) {
            flags.removeIf(COLLECTOR.asMatchPredicate());
        }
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

    /** A node that counted on all the cores would start more collector and folding threads than could ever run. */
    private static JvmProfile large(long heapBytes, int nodes, int cores) {
        boolean crowded = nodes >= cores;
        int share = crowded ? 1 : Math.min(cores, 1 + (cores + nodes - 1) / nodes);
        long startMib = Math.min(heapBytes / MIB, 400L * Math.min(Math.max(share, 2), 4));
        List<String> flags = new ArrayList<>(List.of(
                System.getProperty(SERVER_FLAGS_PROPERTY, "-XX:+UseG1GC").split(" ")));
        flags.addAll(List.of(
                "-XX:ActiveProcessorCount=" + share,
                "-Xms" + startMib + "m",
                "-Xmn" + startMib / 4 + "m",
                "-D" + FirstHeap.IS_TOUCHED + "=true",
                "-Xmx" + heapBytes / MIB + "m"));
        if (crowded) {
            // With a core each at most, the optimising compiler would take half the machine for minutes.
            flags.add("-XX:TieredStopAtLevel=1");
        }
        String archive = System.getProperty(ARCHIVE_PROPERTY);
        if (archive != null) {
            flags.add(archive);
        }
        return new JvmProfile(flags, Map.of(), 160 * MIB, 32 + 3 * share);
    }
}
