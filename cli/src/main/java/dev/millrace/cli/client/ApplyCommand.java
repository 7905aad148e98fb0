package dev.millrace.cli.client;

import dev.millrace.cli.input.RuleFiles;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.StatementResult;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.syntax.RuleSet;
import dev.millrace.sql.syntax.Splice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Makes the cluster's definitions what the .sql files say, all or none. The statements may be in any order.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace apply rules/ --dry-run --prune",
            "  millrace apply rules/ --prune",
            "  millrace apply streams.sql north/"
        })
public final class ApplyCommand extends ClientCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description = "Files, or folders to search for .sql files. Give - for standard input.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--dry-run", description = "Check everything and print what would be done, but change nothing.")
    private boolean dryRun;

    /**
     * Gains a cluster with no rule but those in the files. It is off because the files may be only some of their owner's rules. See
     * journal/rules-as-code.md.
     */
    @Option(
            names = "--prune",
            description = "Also drop your queries and alarms, or your team's, that are not in the files.")
    private boolean prune;

    @Option(
            names = "--afresh",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Let these alarms, patterns and DISTINCT ONs forget their keys if they cannot be replaced. Give '*' for all.")
    private List<String> afresh = new ArrayList<>();

    /** Gains a form that programs can parse. It is off because people read words more easily. It has no journal entry. */
    @Option(names = "--json", description = "Print the reply of POST /v1/sql.")
    private boolean json;

    /** Every one of 200,000 rules may have changed. */
    @Override
    int usualTimeoutSeconds() {
        return 120;
    }

    @Override
    int run(MillraceClient client) throws IOException {
        Splice request = new Splice();
        request.add(
                "APPLY" + (prune ? " PRUNE" : "") + (dryRun ? " DRY RUN" : "")
                        + (afresh.isEmpty() ? "" : " AFRESH " + String.join(", ", afresh)) + ";",
                new Splice.Origin("", 1, 0));
        RuleFiles.addAll(paths, request);
        try {
            if (json) {
                out().println(client.post("/v1/sql", request.text()).strip());
            } else {
                print(client.sql(request.text()));
            }
        } catch (MillraceException refusal) {
            throw request.traced(refusal);
        }
        return CommandLine.ExitCode.OK;
    }

    private void print(List<StatementResult> results) {
        for (List<@Nullable Object> row : results.get(0).listing().orElseThrow().rows()) {
            print(RuleSet.lineOf(row));
        }
        results.stream()
                .skip(1)
                .forEach(result -> print(
                        "notice: " + result.name() + ": " + result.notice().orElseThrow()));
        print(results.get(0).notice().orElseThrow());
    }

    private void print(String line) {
        out().print(Terminal.plain(line) + "\n");
    }
}
