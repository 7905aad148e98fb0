package dev.millrace.cli.client;

import dev.millrace.client.MillraceClient;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "table",
        description = "Prints a table's rows as they are now, as NDJSON that ingest can load.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  millrace table meters > meters.ndjson", "  millrace ingest meters meters.ndjson"})
public final class TableCommand extends ClientCommand {
    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String table = "";

    @Override
    int run(MillraceClient client) {
        client.readTable(table, row -> out().print(row + "\n"));
        return CommandLine.ExitCode.OK;
    }
}
