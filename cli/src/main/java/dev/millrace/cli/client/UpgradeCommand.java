package dev.millrace.cli.client;

import dev.millrace.cli.output.Reporter;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.transport.Json;
import dev.millrace.records.wire.Bytes;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Follows and completes an upgrade that is done node by node.",
        subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
    @Command(
            name = "status",
            description = "Shows each node's build and the cluster's level.",
            footerHeading = ClientCommand.EXAMPLES,
            footer = "  millrace upgrade status")
    static final class Status extends ClientCommand {
        @Mixin
        private Reporter reporter = new Reporter();

        @Override
        int run(MillraceClient client) {
            return report(client.get("/v1/upgrade"), reporter);
        }
    }

    @Command(
            name = "finalize",
            description = "Begins the new level, once every member has it. The older release can then no longer run.",
            footerHeading = ClientCommand.EXAMPLES,
            footer = "  millrace upgrade finalize")
    static final class Finalize extends ClientCommand {
        @Mixin
        private Reporter reporter = new Reporter();

        @Override
        int run(MillraceClient client) {
            return report(client.post("/v1/upgrade/finalize", ""), reporter);
        }
    }

    private static int report(String reply, Reporter reporter) {
        Map<String, Object> fields = fieldsOf(reply);
        StringWriter words = new StringWriter();
        Terminal.table(
                List.of("NODE", "RELEASE", "LEVEL"),
                Json.objects(fields, "nodes", UpgradeCommand::rowOf),
                new PrintWriter(words));
        reporter.report(words + outdatedIn(fields) + "The cluster is at level " + fields.get("level") + ".", reply);
        return CommandLine.ExitCode.OK;
    }

    /** For another command that has finalized. It says nothing unless some query is outdated. */
    public static void reportOutdated(String reply, Reporter reporter) {
        String words = outdatedIn(fieldsOf(reply));
        if (!words.isEmpty()) {
            reporter.report(words.stripTrailing(), reply);
        }
    }

    private static Map<String, Object> fieldsOf(String reply) {
        return Json.parseObject(Bytes.of(reply.getBytes(StandardCharsets.UTF_8)));
    }

    private static String outdatedIn(Map<String, Object> fields) {
        if (!(fields.get("outdated") instanceof List<?> outdated) || outdated.isEmpty()) {
            return "";
        }
        return "These go on as they were planned, until they are dropped and created at the newest level:\n"
                + String.join(
                        "",
                        Json.objects(
                                fields,
                                "outdated",
                                query -> "  " + query.get("name") + ": " + query.get("reason") + "\n"));
    }

    private static List<Object> rowOf(Map<?, ?> node) {
        return List.of(
                Json.field(node, "address", String.class),
                node.get("release") instanceof String release ? release : "no answer",
                node.get("level") instanceof Long level ? level : "-");
    }
}
