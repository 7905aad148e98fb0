package dev.millrace.cli.client;

import dev.millrace.cli.output.Reporter;
import dev.millrace.client.MillraceClient;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "init",
        description = "Founds a new cluster of nodes that were started with --join and empty folders."
                + " A cluster that exists refuses it, so it is safe to repeat.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  millrace init --url https://a:7400 --ca keys/ca.pem --token-file keys/admin.token")
public final class InitCommand extends ClientCommand {
    @Mixin
    private Reporter reporter = new Reporter();

    @Override
    int run(MillraceClient client) {
        reporter.report("Founded a cluster. 'millrace status' says when it is ready.", client.post("/v1/init", ""));
        return CommandLine.ExitCode.OK;
    }
}
