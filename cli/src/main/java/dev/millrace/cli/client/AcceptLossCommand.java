package dev.millrace.cli.client;

import dev.millrace.client.MillraceClient;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
        name = "accept-loss",
        description = "Has a cluster that lost more than it can mend go on without what is gone.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  millrace accept-loss")
public final class AcceptLossCommand extends ClientCommand {
    @Override
    int run(MillraceClient client) {
        client.post("/v1/accept-loss", "");
        out().println("The cluster goes on from what is left. Windows that overlap lost records may lack them.");
        return CommandLine.ExitCode.OK;
    }
}
