package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.StatementResult;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
        name = "export",
        description = "Prints every stream, table, query and alarm as SQL, in an order that creates them again.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace export > definitions.sql",
            "  millrace sql --file definitions.sql --url http://127.0.0.1:7500"
        })
public final class ExportCommand extends ClientCommand {
    /** A file must have the very text, where a terminal must be spared its control characters. */
    @Override
    int run(MillraceClient client) {
        StatementResult all = client.sql("SHOW CREATE ALL").get(0);
        if (Terminal.showsOutput()) {
            StatementText.print(all, out());
        } else {
            all.listing().orElseThrow().rows().forEach(row -> out().print(row.get(0) + "\n"));
        }
        if (out().checkError()) {
            throw new CommandFailure("could not write all the definitions");
        }
        return CommandLine.ExitCode.OK;
    }
}
