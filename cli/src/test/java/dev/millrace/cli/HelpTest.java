package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HelpTest {
    private static final Pattern LISTED = Pattern.compile("(?m)^  ([a-z-]+) ");

    @Test
    void everyCommandHasAnExampleOfItself() {
        assertThat(commandsUnder(""))
                .contains("run", "cluster start", "token revoke")
                .allSatisfy(command ->
                        assertThat(helpOf(command)).as(command).containsPattern("(?s)Examples:.*millrace " + command));
    }

    @Test
    void everyCommandThatReportsTakesJson() {
        assertThat(commandsUnder(""))
                .filteredOn(command -> !helpOf(command).contains("--json"))
                .isSubsetOf("node", "demo", "export", "table", "kafka in", "kafka out", "mqtt in", "bench hinder");
    }

    /** The launcher gives those jars to {@code kafka} alone, but the list of commands loads it too. */
    @Test
    void theListOfCommandsNeedsNoneOfKafkasJars(@TempDir Path dir) throws Exception {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.matches(".*kafka(-[^/]*\\.jar|/target/[^/]*)"))
                .collect(Collectors.joining(File.pathSeparator));
        try (ChildJvm help =
                new ChildJvm(dir.resolve("help.log"), List.of("-cp", classPath), Millrace.class.getName(), "--help")) {
            help.assertExits(0, "kafka");
        }
    }

    private static List<String> commandsUnder(String command) {
        String help = helpOf(command);
        int list = help.indexOf("\nCommands:");
        return list < 0
                ? List.of(command)
                : LISTED.matcher(help.substring(list))
                        .results()
                        .flatMap(found -> commandsUnder((command + " " + found.group(1)).strip()).stream())
                        .toList();
    }

    private static String helpOf(String command) {
        return succeed((command + " --help").strip().split(" ", -1));
    }
}
