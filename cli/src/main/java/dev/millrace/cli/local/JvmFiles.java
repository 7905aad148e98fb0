package dev.millrace.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Flags that give a JVM the options in {@code deploy/jvm}. There are none unless the launcher has named that folder. */
final class JvmFiles {
    private static final @Nullable String FOLDER = System.getProperty("millrace.jvmFiles");

    /** From this release of Java on, the launcher gives a node an AOT cache in place of a class-data archive. */
    private static final int FIRST_WITH_AOT_CACHES = 25;

    /** From this release on, G1 has no zones, and refines cards only as its goal for a pause requires. */
    private static final int FIRST_WITHOUT_ZONES = 20;

    /** Of 256 cards each. A core scans so many in about 3 ms of a pause. */
    private static final int CARD_BUFFERS_A_CORE = 32;

    private JvmFiles() {}

    /**
     * Each line to a subscriber dirties the same few cards. G1 would clean them again after every line, which with thousands of subscribers
     * takes a sixth of the node's CPU. So that many are left for the next pause.
     */
    static List<String> forDirtyCards(int cores) {
        return Runtime.version().feature() < FIRST_WITHOUT_ZONES
                ? List.of(
                        "-XX:-G1UseAdaptiveConcRefinement",
                        "-XX:G1ConcRefinementGreenZone=" + CARD_BUFFERS_A_CORE * Math.min(cores, 8))
                : List.of();
    }

    static List<String> forServers() {
        List<String> flags = new ArrayList<>();
        if (FOLDER != null) {
            flags.add("@" + Path.of(FOLDER, "collector.options"));
            flags.add("@" + Path.of(FOLDER, "compiler.options"));
            if ("Linux".equals(System.getProperty("os.name"))) {
                flags.add("@" + Path.of(FOLDER, "linux.options"));
            }
            // Java would refuse a cache without type speculation. A heap of 32 GiB cannot use one, which is no error.
            flags.add(
                    Runtime.version().feature() < FIRST_WITH_AOT_CACHES ? "-XX:-UseTypeSpeculation" : "-Xlog:aot*=off");
        }
        return flags;
    }
}
