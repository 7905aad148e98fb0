package dev.millrace.cli.client;

import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.transport.Json;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "audit",
        description = "Shows who changed definitions, tokens and nodes. It needs an administrator's token.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  millrace audit | grep sag_17", "  millrace audit --from 1200 --json"})
public final class AuditCommand extends ClientCommand {
    @Option(names = "--from", paramLabel = "NUMBER", description = "The first entry. Default: the oldest that is kept.")
    private long from;

    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print each page of GET /v1/audit on a line.")
    private boolean json;

    @Override
    int run(MillraceClient client) {
        for (long next = from; ; ) {
            String page = client.get("/v1/audit?from=" + next);
            List<Map<?, ?>> entries = Json.objects(
                    Json.parseObject(Bytes.of(page.getBytes(StandardCharsets.UTF_8))), "entries", entry -> entry);
            if (entries.isEmpty()) {
                return CommandLine.ExitCode.OK;
            } else if (json) {
                out().println(page.strip());
            } else {
                entries.forEach(this::print);
            }
            next = Json.field(entries.get(entries.size() - 1), "number", Long.class) + 1;
        }
    }

    private void print(Map<?, ?> entry) {
        String deed = "%s  %s  %s (%s)  %s  "
                .formatted(
                        entry.get("number"),
                        Terminal.time(Json.field(entry, "time", Long.class)),
                        entry.get("user"),
                        entry.get("token"),
                        entry.get("action"));
        List<?> subjects = Json.field(entry, "subjects", List.class);
        subjects.forEach(subject -> out().println(Terminal.plain(deed + subject)));
    }
}
