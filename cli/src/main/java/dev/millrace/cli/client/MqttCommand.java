package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Target;
import dev.millrace.mqtt.Broker;
import dev.millrace.mqtt.MqttImport;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.EpochUnit;
import dev.millrace.records.text.FileTimes;
import dev.millrace.records.text.FileTimes.RepeatedHour;
import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The launcher adds the connectors' jars only for their own commands, so no field or signature here may name a class of theirs. */
@Command(name = "mqtt", description = "Connects an MQTT broker to a stream.", subcommands = MqttCommand.In.class)
public final class MqttCommand {
    @Command(
            name = "in",
            description =
                    "Reads JSON objects from MQTT topics into a stream, until it is stopped. The broker keeps each until it is saved. Bad messages go to STREAM_rejected.",
            footerHeading = Terminal.EXAMPLES,
            footer = {
                "  millrace mqtt in readings --broker mqtt://broker1:1883 --topic 'meters/#'",
                "  millrace mqtt in readings --broker mqtt://broker1 --topic 'meters/+' --column 'meter_id=$2'"
            })
    static final class In extends ClientCommand {
        @Parameters(paramLabel = "STREAM", description = "A stream or a table.")
        private String stream = "";

        @Option(
                names = "--broker",
                required = true,
                paramLabel = "URL",
                description = "mqtt://host:port, or mqtts://host:port for TLS.")
        private String broker = "";

        @Option(
                names = "--topic",
                required = true,
                paramLabel = "FILTER",
                description = "A topic, perhaps with + and #. It may be given several times.")
        private List<String> topics = new ArrayList<>();

        @Option(
                names = "--column",
                paramLabel = "COLUMN=FIELD",
                description =
                        "Where a column is: a field's name, a path such as ENERGY.Power, '$topic', or '$2' for the topic's second level.")
        private List<String> columns = new ArrayList<>();

        @Option(
                names = "--zone",
                paramLabel = "ZONE",
                description = "For times with no offset: +01:00, or a place such as Europe/Paris. Default: UTC.")
        private @Nullable ZoneId zone;

        @Option(
                names = "--epoch",
                paramLabel = "UNIT",
                description = "For times that are numbers: s, ms, us or ns since 1970. Default: ms.")
        private @Nullable EpochUnit epochUnit;

        @Option(
                names = "--repeated-hour",
                paramLabel = "WHICH",
                description =
                        "For the hour that comes twice when the clocks go back: first or second. Default: it is rejected.")
        private @Nullable RepeatedHour repeatedHour;

        @Option(
                names = "--client-id",
                paramLabel = "ID",
                description =
                        "Names the session in which the broker keeps messages. Default: made from the stream and the topics.")
        private @Nullable String clientId;

        @Option(names = "--user", description = "For the broker.")
        private @Nullable String user;

        @Option(names = "--password-file", paramLabel = "FILE", description = "Its first line is that user's password.")
        private @Nullable Path passwordFile;

        @Option(
                names = "--broker-ca",
                paramLabel = "FILE",
                description = "The certificates by which to trust the broker, in PEM. Default: Java's own.")
        private @Nullable Path authority;

        /**
         * Gains a connection to a broker whose MQTT 5 is faulty. It is off because only MQTT 5 lets the connector ask for many
         * messages at once. See journal/field-inputs.md.
         */
        @Option(names = "--mqtt3", description = "Speak MQTT 3.1.1, without trying MQTT 5 first.")
        private boolean onlyOldVersion;

        @Override
        int run(MillraceClient client) throws IOException {
            Broker source = new Broker(broker, user, password(), authority);
            Target target = Target.open(
                    client, stream, new Fields(Dialect.ofMessages(InputFlags.sourcesIn(columns), times())), this::log);
            MqttImport job = new MqttImport(source, topics, clientId, onlyOldVersion, target, this::log);
            Runtime.getRuntime().addShutdownHook(new Thread(job::stop));
            job.run();
            return CommandLine.ExitCode.OK;
        }

        private @Nullable FileTimes times() {
            if (repeatedHour == RepeatedHour.INFER) {
                throw new CommandFailure(
                        "--repeated-hour takes first or second, since many devices' messages have no order");
            }
            return zone == null && epochUnit == null
                    ? null
                    : new FileTimes(
                            Objects.requireNonNullElse(zone, ZoneOffset.UTC),
                            null,
                            epochUnit,
                            repeatedHour,
                            false,
                            null);
        }

        private @Nullable String password() throws IOException {
            if (passwordFile == null) {
                return null;
            }
            try (BufferedReader lines =
                    new BufferedReader(new FileReader(passwordFile.toFile(), StandardCharsets.UTF_8))) {
                return lines.readLine();
            }
        }
    }
}
