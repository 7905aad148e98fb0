package dev.millrace.cli.client;

import dev.millrace.cli.input.SqlText;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.StatementResult;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description = "Runs statements, all or none: from the argument, a file or standard input.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace sql 'CREATE STREAM readings (feeder_id INT, kw DOUBLE)'",
            "  millrace sql --file queries.sql",
            "  millrace sql 'SHOW CREATE ALL' > definitions.sql"
        })
public final class SqlCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "STATEMENTS", description = "Statements, separated by semicolons.")
    private @Nullable String statements;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Read the statements from this file.")
    private @Nullable Path file;

    @Override
    int run(MillraceClient client) throws IOException {
        if (statements != null && file != null) {
            throw misuse("give statements or --file, not both");
        }
        String text = statements == null || statements.equals("-") ? SqlText.read(file) : statements;
        for (StatementResult result : client.sql(text)) {
            StatementText.print(result, out());
        }
        return CommandLine.ExitCode.OK;
    }
}
