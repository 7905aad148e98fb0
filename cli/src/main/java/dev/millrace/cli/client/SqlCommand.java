package dev.millrace.cli.client;

import dev.millrace.cli.input.SqlText;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description =
                "Runs statements, all or none: from the argument, a file or standard input. On a terminal, it is a shell.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace sql 'CREATE STREAM readings (feeder_id INT, kw DOUBLE)'",
            "  millrace sql --file queries.sql",
            "  millrace sql --json 'SHOW QUERIES'",
            "  millrace sql"
        })
public final class SqlCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "STATEMENTS", description = "Statements, separated by semicolons.")
    private @Nullable String statements;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Read the statements from this file.")
    private @Nullable Path file;

    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print the reply of POST /v1/sql.")
    private boolean json;

    @Override
    int run(MillraceClient client) throws IOException {
        if (statements != null && file != null) {
            throw misuse("give statements or --file, not both");
        }
        if (statements == null && file == null && Terminal.givesInput() && Terminal.showsOutput()) {
            // Says at once if there is no cluster, and not after a statement has been typed.
            client.sql("SHOW TABLES");
            new SqlShell(text -> execute(text, client), () -> namesIn(client), out(), err()).run();
        } else {
            execute(statements == null || statements.equals("-") ? SqlText.read(file) : statements, client);
        }
        return CommandLine.ExitCode.OK;
    }

    private static List<String> namesIn(MillraceClient client) {
        return client.sql("SHOW STREAMS; SHOW TABLES; SHOW QUERIES; SHOW ALARMS").stream()
                .flatMap(result -> result.listing().orElseThrow().rows().stream())
                .map(row -> String.valueOf(row.get(0)))
                .distinct()
                .toList();
    }

    private void execute(String text, MillraceClient client) {
        if (json) {
            out().println(client.post("/v1/sql", text).strip());
        } else {
            client.sql(text).forEach(result -> StatementText.print(result, out()));
        }
    }
}
