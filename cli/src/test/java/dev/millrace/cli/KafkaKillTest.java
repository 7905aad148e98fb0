package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Both connectors, while they, the broker and the nodes are killed. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaKillTest extends KafkaFixture {
    private static final int PARTITIONS = 3;
    private static final int BAD_EVERY = 50;

    @Test
    void everyMessageGoesInAndComesOutOnceThroughKillsAndRivalCopies() throws Exception {
        client.sql("CREATE STREAM s (id BIGINT); CREATE QUERY every AS SELECT id FROM s");
        createTopics(PARTITIONS, "readings", "results");
        ChildJvm in = connector("in", "s", "--topic=readings");
        ChildJvm out = connector("out", "every", "--topic=results", "--from-start");
        AtomicBoolean sending = new AtomicBoolean(true);
        CompletableFuture<Long> sent =
                CompletableFuture.supplyAsync(() -> sendWhile(sending), task -> new Thread(task).start());
        List<Object> results = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer("results")) {
            Runnable awaitFlow = () -> readUntil(consumer, results, () -> Logs.sizeOf(client, "s") + 100);
            awaitFlow.run();
            for (int round = 0; round < Integer.getInteger("kafka.rounds", 1); round++) {
                restart(in);
                restart(out);
                awaitFlow.run();

                ChildJvm rivalIn = connector("in", "s", "--topic=readings");
                ChildJvm rivalOut = connector("out", "every", "--topic=results", "--from-start");
                rivalIn.awaitOutput("Reading");
                out.awaitOutput("Standing by");
                ProcessHandle.of(cluster.nodes().get(round % 3).pid())
                        .orElseThrow()
                        .destroyForcibly();
                awaitFlow.run();

                broker.killAndRestart();
                killNodes();
                for (ChildJvm first : List.of(in, rivalOut)) {
                    first.close();
                    connectors.remove(first);
                }
                in = rivalIn;
                cluster.start();
                awaitFlow.run();
            }
            sending.set(false);
            long count = sent.join();
            List<Long> good = LongStream.range(0, count)
                    .filter(id -> id % BAD_EVERY != 0)
                    .boxed()
                    .toList();
            readUntil(consumer, results, good::size);
            client.sql("DROP QUERY every");
            out.assertExits(0, "every was dropped");
            consumer.poll(Duration.ofMillis(300)).forEach(extra -> results.add(extra.value()));

            List<Object> logged = Logs.column(client, "s", "id");
            assertThat(byPartition(logged)).isEqualTo(byPartition(good));
            assertThat(results).isEqualTo(logged);
            assertThat(Logs.column(client, "s_rejected", "content").stream()
                            .sorted()
                            .toList())
                    .isEqualTo(LongStream.range(0, count)
                            .filter(id -> id % BAD_EVERY == 0)
                            .mapToObj(KafkaKillTest::message)
                            .sorted()
                            .toList());
        } finally {
            sending.set(false);
        }
    }

    private static long sendWhile(AtomicBoolean sending) {
        long id = 0;
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("delivery.timeout.ms", 300_000))) {
            for (; sending.get(); id++) {
                producer.send(new ProducerRecord<>("readings", (int) (id % PARTITIONS), null, message(id)));
                if (id % 10 == 0) {
                    pause(5);
                }
            }
        }
        return id;
    }

    private static String message(long id) {
        return id % BAD_EVERY == 0 ? "{\"id\": [" + id + "]}" : "{\"id\": " + id + "}";
    }

    private static Map<Long, List<Object>> byPartition(List<?> ids) {
        return ids.stream().map(Object.class::cast).collect(Collectors.groupingBy(id -> (Long) id % PARTITIONS));
    }

    private void readUntil(KafkaConsumer<String, String> consumer, List<Object> ids, LongSupplier count) {
        long wanted = count.getAsLong();
        await(() -> {
            consumer.poll(Duration.ofMillis(50))
                    .forEach(message ->
                            ids.add(((Map<?, ?>) Logs.parse(message.value()).get("row")).get("id")));
            return ids.size() >= wanted;
        });
    }

    private static void killNodes() {
        List<ProcessHandle> nodes = cluster.nodes().stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList();
        nodes.forEach(ProcessHandle::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
    }
}
