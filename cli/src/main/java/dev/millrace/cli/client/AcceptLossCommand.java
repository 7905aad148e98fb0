package dev.millrace.cli.client;

import dev.millrace.cli.output.Reporter;
import dev.millrace.client.MillraceClient;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-loss",
        description = "Has a cluster that lost more than it can mend go on without what is gone.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  millrace accept-loss")
public final class AcceptLossCommand extends ClientCommand {
    @Mixin
    private Reporter reporter = new Reporter();

    @Override
    int run(MillraceClient client) {
        String reply = client.post("/v1/accept-loss", "");
        reporter.report(
                "The cluster goes on from what is left. Windows that overlap lost records may lack them.", reply);
        return CommandLine.ExitCode.OK;
    }
}
