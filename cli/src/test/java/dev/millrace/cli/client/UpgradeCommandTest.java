package dev.millrace.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.output.Reporter;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

class UpgradeCommandTest {
    @Command
    static final class Restart {
        @Mixin
        Reporter reporter = new Reporter();
    }

    @Test
    void aRestartThatFinalizesNamesTheOutdatedQueriesAndNothingElse() {
        Restart restart = new Restart();
        StringWriter said = new StringWriter();
        new CommandLine(restart).setOut(new PrintWriter(said, true));

        UpgradeCommand.reportOutdated("{\"level\":8,\"outdated\":[]}", restart.reporter);
        assertThat(said.toString()).isEmpty();
        UpgradeCommand.reportOutdated("{\"outdated\":[{\"name\":\"steps\",\"reason\":\"why\"}]}", restart.reporter);
        assertThat(said.toString()).contains("dropped and created", "  steps: why");
    }
}
