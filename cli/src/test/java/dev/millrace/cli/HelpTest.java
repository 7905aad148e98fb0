package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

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
                .isSubsetOf("node", "demo", "export", "table", "kafka in", "kafka out", "bench hinder");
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
