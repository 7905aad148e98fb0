package dev.millrace.cli.client;

import dev.millrace.cli.output.Reporter;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.transport.Json;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.security.Secrets;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Creates, lists and revokes tokens. It needs an administrator's.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class})
public final class TokenCommand {
    @Command(
            name = "create",
            description = "Prints a new token. It cannot be shown again.",
            footerHeading = ClientCommand.EXAMPLES,
            footer = {
                "  (umask 077; millrace token create gateway-1 --roles ingest > gateway-1.token)",
                "  millrace token create ana-laptop --user ana --roles read,define"
            })
    static final class Create extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "By which to list and revoke it.")
        private String name = "";

        @Option(
                names = "--roles",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "Any of read, ingest, define and admin.")
        private List<String> roles = new ArrayList<>();

        @Option(names = "--user", description = "Who owns its queries and producer ids. Default: its name.")
        private @Nullable String user;

        @Option(
                names = "--team",
                description = "Put its user in this team, which then owns the queries that the user creates.")
        private @Nullable String team;

        @Mixin
        private Reporter reporter = new Reporter();

        /** Only the hash is sent, so a retry on another node asks for the very same token. */
        @Override
        int run(MillraceClient client) {
            String secret = Secrets.next();
            Token token = Token.wanted(
                    name,
                    Objects.requireNonNullElse(user, name),
                    roles.stream().map(Role::named).toList(),
                    Token.hashOf(secret));
            if (team != null) {
                client.sql(
                        "ALTER TEAM " + new Name(team, true).sql() + " ADD USER " + new Name(token.user(), true).sql());
            }
            // Every part has just been checked, and holds nothing that JSON would escape.
            client.post(
                    "/v1/tokens",
                    "{\"name\": \"%s\", \"user\": \"%s\", \"roles\": [\"%s\"], \"sha256\": \"%s\"}"
                            .formatted(token.name(), token.user(), String.join("\", \"", roles), token.hash()));
            reporter.report(secret, out -> {
                out.writeStringField("name", token.name());
                out.writeStringField("user", token.user());
                out.writeFieldName("roles");
                out.writeArray(roles.toArray(String[]::new), 0, roles.size());
                out.writeStringField("token", secret);
            });
            return CommandLine.ExitCode.OK;
        }
    }

    @Command(
            name = "list",
            description = "Shows each token's user and roles, and when it was made and revoked.",
            footerHeading = ClientCommand.EXAMPLES,
            footer = "  millrace token list")
    static final class ListAll extends ClientCommand {

        /**
         * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts.
         * No gain was measured, and it has no journal entry.
         */
        @Option(names = "--json", description = "Print the reply of GET /v1/tokens.")
        private boolean json;

        @Override
        int run(MillraceClient client) {
            String reply = client.get("/v1/tokens");
            if (json) {
                out().println(reply.strip());
            } else {
                Map<String, Object> fields = Json.parseObject(Bytes.of(reply.getBytes(StandardCharsets.UTF_8)));
                Terminal.table(
                        List.of("TOKEN", "USER", "ROLES", "CREATED", "REVOKED"),
                        Json.objects(fields, "tokens", ListAll::rowOf),
                        out());
            }
            return CommandLine.ExitCode.OK;
        }

        private static List<Object> rowOf(Map<?, ?> token) {
            List<?> roles = Json.field(token, "roles", List.class);
            return List.of(
                    Json.field(token, "name", String.class),
                    Json.field(token, "user", String.class),
                    roles.stream().map(Object::toString).collect(Collectors.joining(",")),
                    Terminal.time(Json.field(token, "created_at", Long.class)),
                    token.get("revoked_at") instanceof Long time ? Terminal.time(time) : "-");
        }
    }

    @Command(
            name = "revoke",
            description = "Withdraws a token on every node, and ends its subscriptions.",
            footerHeading = ClientCommand.EXAMPLES,
            footer = "  millrace token revoke gateway-1")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "As 'token list' shows it.")
        private String name = "";

        @Mixin
        private Reporter reporter = new Reporter();

        @Override
        int run(MillraceClient client) {
            String reply = client.post("/v1/tokens/" + URLEncoder.encode(name, StandardCharsets.UTF_8) + "/revoke", "");
            reporter.report(name + " is revoked.", reply);
            return CommandLine.ExitCode.OK;
        }
    }
}
