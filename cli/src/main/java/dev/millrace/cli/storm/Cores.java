package dev.millrace.cli.storm;

import dev.millrace.cli.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the driver and the nodes on separate cores. Lists of cores are in taskset's form, such as 0-3,8. */
final class Cores {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");
    private static final String ALLOWED = "Cpus_allowed_list:";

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
        String forNodes = nodes != null ? nodes : others(allowed(), driver);
        String forDriver = driver != null ? driver : others(allowed(), nodes);
        if (parse(forNodes).intersects(parse(forDriver))) {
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
        return parse(allowed()).stream()
                .limit(count)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }

    /** The cores that are not taken, or all of them if that leaves none. */
    static String others(String all, @Nullable String taken) {
        BitSet rest = parse(all);
        if (taken != null) {
            rest.andNot(parse(taken));
        }
        return rest.isEmpty() ? all : rest.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
    }

    private static BitSet parse(String list) {
        BitSet cores = new BitSet();
        for (String part : list.split(",", -1)) {
            Matcher range = RANGE.matcher(part);
            int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
            int last = first < 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
            if (first < 0 || last < first) {
                throw new CommandFailure("'" + list + "' is not a list of cores, such as 0-3,8");
            }
            cores.set(first, last + 1);
        }
        return cores;
    }

    private static String allowed() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(ALLOWED))
                    .map(line -> line.substring(ALLOWED.length()).strip())
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new CommandFailure("choosing cores needs Linux: cannot read " + e.getMessage());
        }
    }
}
