package dev.millrace.cli.client;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Target;
import dev.millrace.kafka.Brokers;
import dev.millrace.kafka.Kinship;
import dev.millrace.kafka.QueryExport;
import dev.millrace.kafka.TopicImport;
import dev.millrace.registry.Decoders;
import dev.millrace.registry.SchemaRegistry;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The launcher adds the connectors' jars only for their own commands, so no field or signature here may name a class of theirs. */
@Command(
        name = "kafka",
        description = "Connects Kafka topics to streams and queries, exactly once.",
        subcommands = {KafkaCommand.In.class, KafkaCommand.Out.class})
public final class KafkaCommand {
    abstract static class Connector extends ClientCommand {
        @Option(names = "--topic", required = true, description = "The Kafka topic.")
        String topic = "";

        @Option(
                names = "--brokers",
                paramLabel = "HOST:PORT,...",
                description = "Default: bootstrap.servers in the settings, or 127.0.0.1:9092.")
        private @Nullable String brokers;

        @Option(
                names = "--settings",
                paramLabel = "FILE",
                description = "A properties file for Kafka's clients, as for TLS or SASL.")
        private @Nullable Path settingsFile;

        abstract void connect(MillraceClient client, Properties settings);

        @Override
        final int run(MillraceClient client) throws IOException {
            // At the level of warnings, Kafka's client writes a line for every attempt to connect.
            System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
            Properties settings = new Properties();
            settings.setProperty("bootstrap.servers", "127.0.0.1:9092");
            if (settingsFile != null) {
                try (InputStream in = new FileInputStream(settingsFile.toFile())) {
                    settings.load(in);
                }
            }
            if (brokers != null) {
                settings.setProperty("bootstrap.servers", brokers);
            }
            connect(client, settings);
            return CommandLine.ExitCode.OK;
        }
    }

    @Command(
            name = "in",
            description =
                    "Reads a topic of JSON, Avro or Protobuf into a stream, until it is stopped. It resumes where it left off."
                            + " Bad messages go to STREAM_rejected.",
            footerHeading = Terminal.EXAMPLES,
            footer = {
                "  millrace kafka in readings --topic meter-readings --brokers kafka1:9092",
                "  millrace kafka in readings --topic ami --format avro --schema-registry http://registry:8081"
            })
    static final class In extends Connector {
        @Parameters(paramLabel = "STREAM", description = "A stream or a table.")
        private String stream = "";

        enum Format {
            JSON,
            AVRO,
            PROTOBUF
        }

        @Option(names = "--format", description = "json, avro or protobuf. Default: json.")
        private Format format = Format.JSON;

        @Option(
                names = "--schema-registry",
                split = ",",
                paramLabel = "URL",
                description = "Where the schemas of Avro or Protobuf messages are.")
        private List<URI> registry = new ArrayList<>();

        @Option(
                names = "--column",
                paramLabel = "COLUMN=FIELD",
                description = "Where a column is in a message: a field's name, or a path such as payload.kw.")
        private List<String> columns = new ArrayList<>();

        /**
         * Saves reading a topic's history. It is off because those messages would never count. Turn it on at a first
         * start when only new ones matter. No gain was measured, and it has no journal entry.
         */
        @Option(names = "--from-now", description = "On the first start, pass over what the topic already has.")
        private boolean fromNow;

        /**
         * Lets a connector go on after a loss in Kafka. It is off because results would lack those messages and nobody
         * would know. Turn it on for one start, once the loss is understood. No gain was measured; see journal/kafka-
         * order-and-losses.md.
         */
        @Option(
                names = "--skip-lost",
                description =
                        "Go on past messages that Kafka has lost, a replaced topic, or a tombstone that names no row.")
        private boolean skipLost;

        @ArgGroup
        private @Nullable Origin origin;

        /** Without either, a topic that may be a copy of one that has fed the stream is refused. */
        static final class Origin {
            @Option(
                    names = "--separate",
                    paramLabel = "ID",
                    description = "This topic, which has this id, is no copy of another that has fed the stream.")
            private String topicId = "";

            @ArgGroup(exclusive = false)
            private @Nullable Copy copy;
        }

        static final class Copy {
            @Option(
                    names = "--continues",
                    required = true,
                    paramLabel = "ID",
                    description = "This topic is a copy of the one with this id, and takes its place.")
            private String earlierId = "";

            @Option(
                    names = "--offsets",
                    required = true,
                    split = ",",
                    paramLabel = "N",
                    description = "The copy's first unread offset in each partition.")
            private List<Long> offsets = new ArrayList<>();
        }

        @Override
        void connect(MillraceClient client, Properties settings) {
            if (registry.isEmpty() != (format == Format.JSON)) {
                throw misuse("--schema-registry goes with --format avro or protobuf, and each needs the other");
            }
            Decoders decoders = switch (format) {
                case JSON -> null;
                case AVRO -> Decoders.ofAvro(new SchemaRegistry(registry, settings), skipLost);
                case PROTOBUF -> Decoders.ofProtobuf(new SchemaRegistry(registry, settings), skipLost);
            };
            Kinship kinship = Kinship.unstated();
            if (origin != null) {
                kinship = origin.copy == null
                        ? Kinship.separate(origin.topicId)
                        : Kinship.continuing(origin.copy.earlierId, origin.copy.offsets);
            }
            Target target = Target.open(client, stream, new Fields(InputFlags.sourcesIn(columns)), this::log);
            new TopicImport(topic, target, decoders, fromNow, skipLost, kinship).run(new Brokers(settings), this::log);
        }
    }

    @Command(
            name = "out",
            description =
                    "Writes each row of queries' results to a topic, until it is stopped. It resumes where it left off."
                            + " Read the topic with isolation.level=read_committed.",
            footerHeading = Terminal.EXAMPLES,
            footer = "  millrace kafka out sag_17 totals --topic grid-results --brokers kafka1:9092")
    static final class Out extends Connector {
        @Parameters(paramLabel = "QUERY", arity = "1..*", description = "Queries or alarms.")
        private List<String> queries = new ArrayList<>();

        /**
         * Gains a new query's stored results. It is off because consumers could act on old ones, or get them twice if
         * cursors were lost. Turn it on to fill a new topic. No gain was measured; see journal/bug-k26-kafka-out-
         * misses-a-loss.md.
         */
        @Option(names = "--from-start", description = "Begin a new query at its first result, and not now.")
        private boolean fromStart;

        /**
         * Gains a way past cursors that cannot be resumed. It is off because results may then be missed or repeated.
         * Turn it on once, when the connector's error advises it. No gain was measured; see journal/bug-k26-kafka-out-
         * misses-a-loss.md.
         */
        @Option(names = "--forget", description = "Only drop these queries' cursors, so that they count as new.")
        private boolean forget;

        @Override
        void connect(MillraceClient client, Properties settings) {
            QueryExport export = new QueryExport(client, new Brokers(settings), topic, queries, this::log);
            if (forget) {
                export.forget();
            } else {
                export.run(fromStart);
            }
        }
    }
}
