package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.SentThrough;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(FakeNode.PATIENCE_S)
class SentThroughTest {
    private static final ProducerOptions PIPELINED = ProducerOptions.DEFAULTS.withMaxInFlight(8);

    @Test
    void aStatementLeavesOnceTheRowsBeforeItAreAcknowledged() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", PIPELINED);
            var unused = producer.append(1, "a");
            CompletableFuture<Ack> stated = producer.sendThrough(SentThrough.of(5));
            cluster.next().refuse(ErrorCode.OVERLOADED);
            assertThat(cluster.ack(0).header("Sent-Through")).isNull();
            Received statement = cluster.ack(1);
            stated.get();

            assertThat(statement.header("Sent-Through")).isEqualTo("5");
            assertThat(statement.body()).isEmpty();
        }
    }

    @Test
    void aProducerThatClosesSaysThatItHasFinishedUnderNoNumber() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s");
            var unused = producer.append(1, "a");
            CompletableFuture<Void> closed = CompletableFuture.runAsync(producer::close);
            Received rows = cluster.ack(0);
            Received last = cluster.next();
            last.refuse(ErrorCode.UNKNOWN_STREAM);
            closed.get();

            assertThat(last.header("Sent-Through")).isEqualTo("end");
            assertThat(last.header("Producer-Id")).isEqualTo(rows.header("Producer-Id"));
            assertThat(last.header("Producer-Seq")).isNull();
        }
    }

    @Test
    void butNotIfItsCallerStatesItsProgress() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer stating = cluster.client.producer("s");
            CompletableFuture<Ack> stated = stating.sendThrough(SentThrough.of(5));
            cluster.ack(0);
            stated.get();
            stating.close();
            var unused = cluster.client.producer("other").append(1, "a");

            assertThat(cluster.next().path()).contains("other");
        }
    }

    @Test
    void nothingIsStatedOfRowsThatFailWhileTheStatementWaitsForRoom() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", PIPELINED.withMaxBufferedBytes(1));
            var unused = producer.append(1, "a");
            Received rows = cluster.next();
            Thread caller = new Thread(() -> {
                var unusedAck = producer.sendThrough(SentThrough.of(5));
                unusedAck = producer.append(2, "b");
            });
            caller.start();
            while (caller.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
            rows.refuse(ErrorCode.BAD_RECORD);

            assertThat(cluster.next().header("Sent-Through"))
                    .as("the next request's statement")
                    .isNull();
            caller.join();
        }
    }

    @Test
    void nothingIsStatedOfRowsThatFailedUntilAFlushHasReportedThem() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            Producer producer = cluster.client.producer("s", PIPELINED);
            var unused = producer.append(1, "a");
            CompletableFuture<Ack> stated = producer.sendThrough(SentThrough.of(5));
            cluster.next().refuse(ErrorCode.BAD_RECORD);
            assertThatThrownBy(stated::join).hasCauseInstanceOf(MillraceException.class);
            assertThatThrownBy(producer.sendThrough(SentThrough.of(6))::join)
                    .hasCauseInstanceOf(MillraceException.class);
            assertThatThrownBy(producer::flush).isInstanceOf(MillraceException.class);

            unused = producer.sendThrough(SentThrough.END);
            assertThat(cluster.next().header("Sent-Through")).isEqualTo("end");
        }
    }
}
