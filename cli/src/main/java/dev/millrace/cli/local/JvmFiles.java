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

    private JvmFiles() {}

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
