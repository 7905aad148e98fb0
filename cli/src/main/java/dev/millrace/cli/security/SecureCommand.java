package dev.millrace.cli.security;

import dev.millrace.cli.output.Reporter;
import dev.millrace.server.security.Identity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "secure",
        description = "Makes a cluster's certificates and first token. Run it again to add hosts.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  millrace secure --dir keys --hosts a,b,c",
            "  millrace secure --dir keys --hosts a,b,c --aliases grid.example.org --renew"
        })
public final class SecureCommand implements Runnable {
    private static final Pattern HOST = Pattern.compile("\\w[\\w.-]{0,252}|\\[[0-9a-fA-F:.]{2,45}]");

    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to keep them.")
    private Path dir = Path.of("");

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "The nodes' hosts, spelt as in their --address, without the port.")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--aliases",
            split = ",",
            paramLabel = "HOST",
            description = "More names for all of these hosts, such as a load balancer's.")
    private List<String> aliases = new ArrayList<>();

    /**
     * Gains fresh certificates. It is off so that adding a host changes no other's keys. Turn it on before they expire,
     * or when a host gets a further name. No gain was measured, and it has no journal entry.
     */
    @Option(names = "--renew", description = "Replace the certificates that these hosts already have.")
    private boolean renew;

    /**
     * Gains a way back in. It is off because it makes a new administrator's token. Turn it on only when every such
     * token is lost. No gain was measured; see journal/access-control.md.
     */
    @Option(names = "--new-first-token", description = "Replace admin.token, for when every administrator's is lost.")
    private boolean newFirstToken;

    @Mixin
    private Reporter reporter = new Reporter();

    @Override
    public void run() {
        Stream.concat(hosts.stream(), aliases.stream()).forEach(this::check);
        Keyring keyring = new Keyring(dir);
        if (newFirstToken && keyring.exists()) {
            keyring.replaceFirstToken();
        }
        hosts.forEach(host -> equip(host, keyring));
        reporter.report(
                "Copy each host's folder to it, and start its node with --security FOLDER.%nFor the commands: %s"
                        .formatted(CredentialFlags.exports(keyring)),
                out -> CredentialFlags.writeFields(keyring, out));
    }

    private void equip(String host, Keyring keyring) {
        boolean made = keyring.equip(host, aliases, renew);
        reporter.report((made ? "Made " : "Kept ") + keyring.folderOf(host), out -> {
            out.writeStringField("host", host);
            out.writeStringField(
                    "folder", keyring.folderOf(host).toAbsolutePath().toString());
            out.writeBooleanField("made", made);
        });
    }

    private void check(String host) {
        if (!HOST.matcher(host).matches()) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "'" + host + "' is not a host name or IP address");
        }
        Identity.checkName(host);
    }
}
