package dev.millrace.cli.client;

import dev.millrace.cli.Millrace;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.transport.Json;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Shows the nodes, their lag, where each step ran, and any problems. Exits with 3 unless the"
                + " cluster is ready.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  millrace status", "  millrace status --url http://127.0.0.1:7402 --json"})
public final class StatusCommand extends ClientCommand {
    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print the whole reply of GET /v1/status.")
    private boolean json;

    @Override
    int run(MillraceClient client) {
        String reply = client.statusJson();
        Map<String, Object> status = Json.parseObject(Bytes.of(reply.getBytes(StandardCharsets.UTF_8)));
        if (json) {
            out().println(reply.strip());
        } else {
            new StatusReport(status, out()).print();
        }
        return Json.field(status, "ready", Boolean.class) ? CommandLine.ExitCode.OK : Millrace.EXIT_UNAVAILABLE;
    }
}
