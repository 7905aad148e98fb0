package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a list of cores in taskset's form, such as {@code 0-3,8}. */
public final class CoreList {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    private static final String ALLOWED = "Cpus_allowed_list:";

    private CoreList() {}

    public static BitSet parse(String list) {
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

    /** Those that this process may use. */
    public static String allowed() {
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
