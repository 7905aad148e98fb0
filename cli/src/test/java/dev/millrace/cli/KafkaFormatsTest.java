package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testkit.FakeRegistry;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code kafka in} with Avro and Protobuf. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaFormatsTest extends KafkaFixture {
    private final FakeRegistry registry = new FakeRegistry();

    @AfterEach
    void stopRegistry() {
        registry.close();
    }

    @ParameterizedTest
    @EnumSource
    void eachMessageLandsOnceThroughKillsAndAnOutageOfTheRegistry(EncodedReadings format) throws Exception {
        String name = "ami_" + format;
        client.sql("CREATE STREAM " + name + " (" + EncodedReadings.COLUMNS
                + ", WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)");
        createTopics(2, name);
        byte[] malformed = Arrays.copyOf(format.value(0, 0, 0.1, 0, 0), 14);
        try (KafkaProducer<byte[], byte[]> producer = broker.producerOfBytes(Map.of())) {
            Stream.of(reading(format, 0), malformed, reading(format, 1))
                    .forEach(value -> producer.send(new ProducerRecord<>(name, 0, null, value)));
            registry.failWith(503);
            ChildJvm connector = connect(name, format);
            connector.awaitOutput("Trying again, after the schema registry at");
            registry.failWith(0);
            await(() -> Logs.sizeOf(client, name) == 2);
            assertThat(Logs.column(client, name, "ts")).containsExactly(YEAR_2020, YEAR_2020 + 1);
            assertThat(Logs.column(client, name, "kw")).containsExactly(0.0, 0.1);

            LongStream.range(2, 50_000)
                    .forEach(meter -> producer.send(
                            new ProducerRecord<>(name, (int) meter % 2, new byte[1], reading(format, meter))));
            await(() -> Logs.sizeOf(client, name) > 2);
            ProcessHandle.of(cluster.nodes().get(0).pid()).ifPresent(ProcessHandle::destroyForcibly);
            restart(connector);
        }
        await(() -> Logs.sizeOf(client, name) >= 50_000);
        assertThat(Logs.column(client, name, "meter_id")).hasSize(50_000).doesNotHaveDuplicates();
        assertThat(Logs.column(client, name + "_rejected", "content"))
                .containsExactly(Base64.getEncoder().encodeToString(malformed));
    }

    @ParameterizedTest
    @EnumSource
    void aTombstonesKeyIsDecodedToo(EncodedReadings format) throws Exception {
        String name = "meters_" + format;
        client.sql("CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, feeder_id INT) WITH (unknown_fields = 'ignore')");
        createTopics(1, name);
        try (KafkaProducer<byte[], byte[]> producer = broker.producerOfBytes(Map.of())) {
            producer.send(new ProducerRecord<>(name, format.key(7), reading(format, 7)));
            producer.send(new ProducerRecord<>(name, new byte[] {'8'}, reading(format, 8)));
            producer.send(new ProducerRecord<>(name, format.key(7), null));
            producer.send(new ProducerRecord<>(name, new byte[] {'8'}, null));
            producer.send(new ProducerRecord<>(name, format.key(9), reading(format, 9)));
        }
        connect(name, format, "--column=id=meter_id");
        await(() -> client.sql("SELECT id FROM " + name)
                .get(0)
                .listing()
                .orElseThrow()
                .rows()
                .equals(List.of(List.of(9L))));
        assertThat(Logs.sizeOf(client, name + "_rejected")).isZero();
    }

    @Test
    void optionsThatCannotWorkAreRefusedAtOnce() {
        client.sql("CREATE STREAM plain (k INT)");
        assertThat(run("in", "plain", "--topic=t", "--format=avro").err()).contains("each needs the other");
        assertFails(
                run("in", "plain", "--topic=t", "--format=avro", "--schema-registry=/schemas"),
                "URL is http://host:port");
        assertFails(run("in", "plain", "--topic=t", "--column=kk=k"), "there is no such column");
    }

    private static byte[] reading(EncodedReadings format, long meter) {
        return format.value(meter, 17, (double) meter / 10, 230, YEAR_2020 + meter);
    }

    private ChildJvm connect(String name, EncodedReadings format, String... options) throws IOException {
        format.register(registry);
        return connector(Stream.concat(
                        Stream.of(
                                "in",
                                name,
                                "--topic=" + name,
                                "--format=" + format,
                                "--schema-registry=" + registry.url(),
                                "--timeout=60"),
                        Stream.of(options))
                .toArray(String[]::new));
    }
}
