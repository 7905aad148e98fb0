package dev.millrace.cli.storm;

import dev.millrace.cli.local.CoreList;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the driver and the nodes on separate cores. Lists of cores are in taskset's form, such as 0-3,8. */
final class Cores {
    private Cores() {}

    /**
     * Pins this process. Whichever side was given no list gets this process's other cores.
     *
     * @return the nodes' cores, or null if neither side was given a list
     */
    static @Nullable String divide(@Nullable String nodes, @Nullable String driver, Consumer<String> warn) {
        if (nodes == null && driver == null) {
            return null;
        }
        String forNodes = nodes != null ? nodes : others(CoreList.allowed(), driver);
        String forDriver = driver != null ? driver : others(CoreList.allowed(), nodes);
        if (CoreList.parse(forNodes).intersects(CoreList.parse(forDriver))) {
            warn.accept("The driver shares cores with the nodes, which will add to the delays");
        }
        Tools.run(
                "taskset",
                "-a",
                "-c",
                "-p",
                forDriver,
                Long.toString(ProcessHandle.current().pid()));
        return forNodes;
    }

    /** As many of this process's cores as it has, up to the count. */
    static String first(int count) {
        return CoreList.parse(CoreList.allowed()).stream()
                .limit(count)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }

    /** The cores that are not taken, or all of them if that leaves none. */
    static String others(String all, @Nullable String taken) {
        BitSet rest = CoreList.parse(all);
        if (taken != null) {
            rest.andNot(CoreList.parse(taken));
        }
        return rest.isEmpty() ? all : rest.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
    }
}
