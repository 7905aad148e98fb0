package dev.millrace.cli.client;

import dev.millrace.cli.output.Reporter;
import dev.millrace.client.MillraceClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that change what the cluster expects of one node. */
public abstract class StandingCommand extends ClientCommand {
    private final String action;
    private final String outcome;

    @Parameters(paramLabel = "HOST:PORT", description = "The node, as 'status' shows it.")
    private String address = "";

    @Mixin
    private Reporter reporter = new Reporter();

    private StandingCommand(String action, String outcome) {
        this.action = action;
        this.outcome = outcome;
    }

    @Override
    final int run(MillraceClient client) {
        String reply =
                client.post("/v1/nodes/" + URLEncoder.encode(address, StandardCharsets.UTF_8) + "/" + action, "");
        reporter.report(address + " " + outcome, reply);
        return CommandLine.ExitCode.OK;
    }

    @Command(
            name = "drain",
            description = "Moves a node's copies, shards and vote to others, so that it can be retired.",
            footerHeading = EXAMPLES,
            footer = "  millrace drain 127.0.0.1:7406")
    public static final class Drain extends StandingCommand {
        Drain() {
            super("drain", "is draining. Stop it once 'status' shows it as drained.");
        }
    }

    @Command(
            name = "declare-lost",
            description = "Tells the cluster to stop waiting for a node whose data is gone for good.",
            footerHeading = EXAMPLES,
            footer = "  millrace declare-lost 127.0.0.1:7404")
    public static final class DeclareLost extends StandingCommand {
        DeclareLost() {
            super("lost", "is declared lost. Other nodes will take over its copies.");
        }
    }

    @Command(
            name = "activate",
            description = "Takes a drained or lost node back into use.",
            footerHeading = EXAMPLES,
            footer = "  millrace activate 127.0.0.1:7406")
    public static final class Activate extends StandingCommand {
        Activate() {
            super("activate", "is active.");
        }
    }
}
