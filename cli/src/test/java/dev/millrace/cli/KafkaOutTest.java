package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How {@code kafka out} begins, resumes and follows its queries. */
class KafkaOutTest extends KafkaFixture {
    /** Sets up what is left when the results' partition has lost its end, and the cursors' has not. */
    @Test
    void resultsThatKafkaHasLostStopTheExport() throws Exception {
        beginExportOfSixRows("cut");
        send("cut.millrace-cursors", 0, "ends", "0@3");

        assertFails(run("out", "cut", "--topic=cut"), "Kafka has lost the end of cut-0");
    }

    @Test
    void anExportThatStartsAfreshGoesOnWithoutAQueryThatIsLongGone() throws Exception {
        client.sql("""
                CREATE STREAM both_in (id BIGINT);
                CREATE QUERY brief WITH (retention = '1 second') AS SELECT id FROM both_in;
                CREATE QUERY lasting AS SELECT id FROM both_in""");
        ChildJvm out = connector("out", "brief", "lasting", "--topic=both");
        out.awaitOutput("Writing to");
        client.sql("DROP QUERY brief");
        out.awaitOutput("brief was dropped");
        awaitLongGone("both", "brief");
        try (KafkaProducer<String, String> rival = broker.producer(Map.of("transactional.id", "millrace-both"))) {
            rival.initTransactions();
        }
        out.awaitOutput("Standing by");

        client.producer("both_in").append(1L).join();
        client.sql("DROP QUERY lasting");
        out.assertExits(0, "lasting was dropped");
        assertThat(messagesOf("both")).hasSize(1);
    }

    @Test
    void anExportTakesUpAQueryThatWasLongGoneWhenItIsCreatedAgain() throws Exception {
        client.sql("""
                CREATE STREAM anew_in (id BIGINT);
                CREATE QUERY anew WITH (retention = '1 second') AS SELECT id FROM anew_in WHERE id = 1;
                CREATE QUERY beside AS SELECT id FROM anew_in WHERE id = 2""");
        ChildJvm out = connector("out", "anew", "beside", "--topic=anew");
        out.awaitOutput("Writing to");
        client.sql("DROP QUERY anew");
        out.awaitOutput("anew was dropped");
        awaitLongGone("anew", "anew");
        try (KafkaProducer<String, String> rival = broker.producer(Map.of("transactional.id", "millrace-anew"))) {
            rival.initTransactions();
        }
        out.awaitOutput("Standing by");
        client.producer("anew_in").append(2L).join();
        while (messagesOf("anew").isEmpty()) {
            Thread.sleep(100);
        }

        client.sql("CREATE QUERY anew AS SELECT id FROM anew_in WHERE id = 1");
        client.producer("anew_in").append(1L).join();
        client.sql("DROP QUERY beside; DROP QUERY anew");

        out.assertExits(0, "beside was dropped");
        assertThat(messagesOf("anew")).hasSize(2);
    }

    /** The rows are copied from another export. The third is in the middle of a window, and the fourth at its end. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void rowsThatWereCommittedWithoutTheirCursorsAreNotWrittenAgain(int committed) throws Exception {
        String name = "torn_" + committed;
        List<String> rows = beginExportOfSixRows(name);
        send(name, 0, name, rows.subList(0, committed).toArray(String[]::new));

        for (int start = 0; start < 2; start++) {
            assertThat(run("out", name, "--topic=" + name).code()).isZero();
            assertThat(messagesOf(name)).isEqualTo(rows);
        }
    }

    @Test
    void uncountedRowsAreFoundInAPartitionThatWasAdded() throws Exception {
        List<String> rows = beginExportOfSixRows("widened");
        addPartitions("widened", 2);
        send("widened", 1, "widened", rows.get(0), rows.get(1));

        assertThat(run("out", "widened", "--topic=widened").code()).isZero();
        assertThat(messagesOf("widened")).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void aQueryStaysInItsPartitionWhenOthersAreAdded() throws Exception {
        client.sql("CREATE STREAM spread (id BIGINT); CREATE QUERY all_spread AS SELECT id FROM spread");
        createTopics(1, "spread");
        client.producer("spread").append(1L).join();
        connector("out", "all_spread", "--topic=spread", "--from-start");
        firstMessageOf("spread");
        stopConnectors();
        addPartitions("spread", 5);
        client.producer("spread").append(2L).join();
        client.sql("DROP QUERY all_spread");

        assertThat(run("out", "all_spread", "--topic=spread").code()).isZero();
        try (KafkaConsumer<String, String> consumer = broker.consumer("spread")) {
            List<Integer> partitions = new ArrayList<>();
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(row -> partitions.add(row.partition()));
                return partitions.size() >= 2;
            });
            assertThat(partitions).containsExactly(0, 0);
        }
    }

    @Test
    void uncountedRowsWithAHoleAmongThemStopTheExport() throws Exception {
        List<String> rows = beginExportOfSixRows("holey");
        send("holey", 0, "holey", rows.get(0), rows.get(2), rows.get(3));

        assertFails(run("out", "holey", "--topic=holey"), "is not the next result of holey");
        assertThat(messagesOf("holey")).hasSize(3);
    }

    @Test
    void anExportFromTheStartBeginsWithWhatIsKept() throws Exception {
        client.sql("CREATE STREAM aged (id BIGINT); CREATE QUERY all_aged AS SELECT id FROM aged");
        client.producer("aged").append(1L).join();
        assertThat(client.sql("SELECT id FROM all_aged")
                        .get(0)
                        .listing()
                        .orElseThrow()
                        .rows())
                .hasSize(1);
        client.sql("PURGE QUERY all_aged");
        client.producer("aged").append(2L).join();
        client.sql("DROP QUERY all_aged");
        assertThat(run("out", "all_aged", "--topic=aged", "--from-start").code())
                .isZero();
        assertThat(messagesOf("aged")).singleElement().asString().contains("{\"id\":2}");
    }

    /** And until the export has noted the end. It takes that note back while it resumes its subscription, as after a stall. */
    private void awaitLongGone(String topic, String query) {
        await(() -> catchThrowable(() -> client.cursorsOfKept(List.of(query))) != null);
        Map<String, @Nullable String> entries = new HashMap<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer(topic + ".millrace-cursors")) {
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(entry -> entries.put(entry.key(), entry.value()));
                return entries.get("ended:" + query) != null;
            });
        }
    }

    /** Leaves a cursor before three windows of two rows each, and gives those rows. The query and the topic have this name. */
    private List<String> beginExportOfSixRows(String name) throws Exception {
        client.sql("CREATE STREAM %1$s_in (id BIGINT); CREATE QUERY %1$s AS SELECT id FROM %1$s_in".formatted(name));
        createTopics(1, name);
        connector("out", name, "--topic=" + name).awaitOutput("Writing to");
        stopConnectors();
        for (int id = 0; id < 6; id += 2) {
            String body = "{\"id\": %d}\n{\"id\": %d}".formatted(id, id + 1);
            Path file = Files.writeString(dir.resolve(name + ".ndjson"), body);
            String url = "--url=" + cluster.nodes().get(0).url();
            assertThat(CommandsTest.run("ingest", name + "_in", file.toString(), url)
                            .code())
                    .isZero();
        }
        client.sql("DROP QUERY " + name);
        assertThat(run("out", name, "--topic=" + name + "_whole", "--from-start")
                        .code())
                .isZero();
        List<String> rows = messagesOf(name + "_whole");
        assertThat(rows).hasSize(6);
        return rows;
    }
}
