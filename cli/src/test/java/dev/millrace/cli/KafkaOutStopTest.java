package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where {@code kafka out} stops, since going on would skip or repeat results. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaOutStopTest extends KafkaFixture {
    @Test
    void whatWaitingCannotMendStopsTheExport() throws Exception {
        client.sql("CREATE STREAM notes (note VARCHAR); CREATE QUERY all_notes AS SELECT note FROM notes");
        client.producer("notes").append("x".repeat(2 << 20)).join();
        createTopics(1, "expiring.millrace-cursors");

        assertFails(run("out", "nope", "--topic=notes"), "nope");
        assertFails(run("out", "all_notes", "--topic=expiring"), "cleanup.policy=delete");
        assertFails(run("out", "all_notes", "--topic=notes", "--from-start"), "max.request.size");
        assertThat(run("out", "all_notes", "--topic=notes", "--forget").code()).isZero();
        connector("out", "all_notes", "--topic=notes").awaitOutput("Writing to");
        client.producer("notes").append("small").join();
        try (KafkaConsumer<String, String> consumer = broker.consumer("notes")) {
            List<String> values = new ArrayList<>();
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(message -> values.add(message.key() + message.value()));
                return !values.isEmpty();
            });
            assertThat(values)
                    .singleElement()
                    .asString()
                    .matches(
                            "all_notes\\{.query.:.all_notes.,.window_start.:\\d+,.window_end.:\\d+,.row.:\\{.note.:.small.}}");
        }
    }

    @Test
    void aTopicOfResultsThatIsCompactedStopsTheExport() throws Exception {
        client.sql("CREATE STREAM thinned (id BIGINT); CREATE QUERY all_thinned AS SELECT id FROM thinned");
        ChildJvm running = connector("out", "all_thinned", "--topic=thinned");
        running.awaitOutput("Writing to");
        KafkaBroker.setPolicy(admin, "thinned", "compact,delete");
        running.assertExits(1, "only each query's last row");
        assertFails(run("out", "all_thinned", "--topic=thinned"), "only each query's last row");
    }

    @Test
    void theLossOfEitherOfItsTopicsStopsTheExport() throws Exception {
        client.sql("CREATE STREAM kept (id BIGINT); CREATE QUERY all_kept AS SELECT id FROM kept");
        client.producer("kept").append(1L).join();
        client.sql("DROP QUERY all_kept");
        String[] export = {"out", "all_kept", "--topic=kept", "--from-start"};
        assertThat(run(export).code()).isZero();

        deleteTopic("kept.millrace-cursors");
        assertFails(run(export), "does not say which");
        assertFails(run(export), "does not say which");
        assertThat(run("out", "all_kept", "--topic=kept", "--forget").code()).isZero();
        assertThat(run(export).code()).isZero();

        replaceTopic("kept");
        assertFails(run(export), "lacks the results up to the cursors");
    }

    /** Another producer's open transaction stands for one whose end a broker has failed to write. */
    @Test
    void aTransactionThatHangsAmongTheResultsStopsTheExport() throws Exception {
        client.sql("CREATE STREAM hung (id BIGINT); CREATE QUERY all_hung AS SELECT id FROM hung");
        createTopics(1, "hung");
        Path impatient = Files.writeString(dir.resolve("impatient.properties"), "transaction.timeout.ms=200");
        assertThat(run("out", "all_hung", "--topic=hung", "--forget").code()).isZero();
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", "hung"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("hung", "row")).get();
            assertFails(
                    run("out", "all_hung", "--topic=hung", "--settings=" + impatient), "hanging at offset 0 of hung-0");
        }
    }

    /** Sets up what is left when a transaction that hung in one of the two topics has been aborted there. */
    @ParameterizedTest
    @CsvSource({"in_cursors, would repeat it", "in_results, would skip it"})
    void aTransactionThatWasAbortedInOneTopicStopsTheExport(String name, String refusal) throws Exception {
        client.sql("CREATE STREAM %1$s_in (id BIGINT); CREATE QUERY %1$s AS SELECT id FROM %1$s_in".formatted(name));
        client.producer(name + "_in").append(1L).join();
        client.sql("DROP QUERY " + name);
        createTopics(1, name);
        String[] export = {"out", name, "--topic=" + name, "--from-start"};
        assertThat(run(export).code()).isZero();
        assertThat(run(export).code()).isZero();

        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            producer.beginTransaction();
            long offset =
                    producer.send(new ProducerRecord<>(name, name, "row")).get().offset();
            if (name.equals("in_cursors")) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
                send(name + ".millrace-cursors", 0, "ends", "0@" + offset);
            }
        }
        assertFails(run(export), refusal);
        assertThat(run("out", name, "--topic=" + name, "--forget").code()).isZero();
        assertThat(run("out", name, "--topic=" + name).code()).isZero();
    }

    @Test
    void cursorsThatAreDeletedBeforeTheFirstResultStopTheExport() throws Exception {
        client.sql("CREATE STREAM early (id BIGINT); CREATE QUERY all_early AS SELECT id FROM early");
        connector("out", "all_early", "--topic=early").awaitOutput("Writing to");
        stopConnectors();
        deleteTopic("early.millrace-cursors");
        client.producer("early").append(1L).join();
        client.sql("DROP QUERY all_early");
        assertFails(run("out", "all_early", "--topic=early"), "does not say where it began");
        // The first refusal has created the cursors' topic again.
        assertFails(run("out", "all_early", "--topic=early"), "does not say where it began");

        assertThat(run("out", "all_early", "--topic=early", "--from-start").code())
                .isZero();
        assertThat(messagesOf("early")).hasSize(1);

        deleteTopic("early");
        deleteTopic("early.millrace-cursors");
        assertThat(run("out", "all_early", "--topic=early").code())
                .as("a start with neither topic")
                .isZero();
    }
}
