package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.server.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts, finds and ends the processes of the cluster in one folder. Each carries the folder and its id on its command
 * line. So a pid that has been reused is not mistaken for a node, nor is a zombie, whose command line is empty.
 */
final class NodeProcesses {
    private static final Duration GRACE = Duration.ofSeconds(5);

    /** Longer than the 35 s that a stopping node may need to hand over and finish a sink's post. */
    private static final Duration FULL_GRACE = Duration.ofSeconds(45);

    private static final Duration DEATH_PATIENCE = Duration.ofSeconds(60);
    private static final int LOG_TAIL_BYTES = 64 << 10;

    private final Path dir;
    private final String folderMark;
    private final Pattern commandLine;

    /** The folder must be a real path, so that it has only one spelling. */
    NodeProcesses(Path dir) {
        this.dir = dir;
        folderMark = "-Dmillrace.cluster=" + dir;
        commandLine = Pattern.compile("/java " + Pattern.quote(folderMark) + " -Dmillrace\\.node=(\\d+) ");
    }

    /** The running nodes by id, paused ones included. */
    Map<Integer, ProcessHandle> running() {
        Map<Integer, ProcessHandle> byId = new TreeMap<>();
        ProcessHandle.allProcesses().forEach(process -> idOf(process).ifPresent(id -> byId.put(id, process)));
        return byId;
    }

    /** The process gets a session of its own where that is possible, so that it outlives this terminal. */
    Process start(int id, NodeConfig config, JvmProfile profile, @Nullable String cpus) throws IOException {
        List<String> command = new ArrayList<>(List.of(Machine.hasProgram("setsid") ? "setsid" : "nohup"));
        if (cpus != null) {
            command.addAll(List.of("taskset", "-c", cpus));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(folderMark, "-Dmillrace.node=" + id));
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        command.addAll(profile.flags());
        command.addAll(List.of("-cp", absoluteClassPath(), NodeMain.class.getName()));
        command.addAll(config.toArguments());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectInput(Path.of("/dev/null").toFile())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logOf(id).toFile()))
                .redirectErrorStream(true);
        builder.environment().putAll(profile.environment());
        return builder.start();
    }

    /** Asks first, so that a profiler can write its report. A paused node cannot hear that, and is killed. */
    void end(Collection<ProcessHandle> nodes) {
        end(nodes, GRACE);
    }

    /** For nodes whose cluster runs on, where another node would repeat a post that a kill had cut off. */
    void endPatiently(Collection<ProcessHandle> nodes) {
        end(nodes, FULL_GRACE);
    }

    private void end(Collection<ProcessHandle> nodes, Duration grace) {
        nodes.forEach(ProcessHandle::destroy);
        List<ProcessHandle> left = awaitEnd(nodes, grace);
        left.forEach(ProcessHandle::destroyForcibly);
        left = awaitEnd(left, DEATH_PATIENCE);
        if (!left.isEmpty()) {
            throw new CommandFailure("process " + left.get(0).pid() + " still runs after it was killed");
        }
    }

    Path logOf(int id) {
        return dir.resolve("node-" + id + ".log");
    }

    /** The last thing that a node said, leaving out any stack trace. */
    String lastWords(int id) throws IOException {
        try (InputStream log = Files.newInputStream(logOf(id))) {
            log.skipNBytes(Math.max(0, Files.size(logOf(id)) - LOG_TAIL_BYTES));
            return new String(log.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.matches("|\\s.*|Caused by: .*|[\\w.$]+(Exception|Error)(: .*)?|Error: .*"))
                    .reduce((earlier, later) -> later)
                    .orElse("it left no message");
        }
    }

    private List<ProcessHandle> awaitEnd(Collection<ProcessHandle> nodes, Duration patience) {
        long giveUpAt = System.nanoTime() + patience.toNanos();
        List<ProcessHandle> left = new ArrayList<>(nodes);
        while (!left.isEmpty() && System.nanoTime() < giveUpAt) {
            Machine.pause();
            left.removeIf(process -> idOf(process).isEmpty());
        }
        return left;
    }

    private Optional<Integer> idOf(ProcessHandle process) {
        Matcher mark = commandLine.matcher(process.info().commandLine().orElse(""));
        return mark.find() ? Optional.of(Integer.valueOf(mark.group(1))) : Optional.empty();
    }

    private static String absoluteClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(":"));
    }
}
