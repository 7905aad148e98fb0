package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a caller is told must hold for every attempt of its request. */
@Timeout(FakeNode.PATIENCE_S)
class DoubtTest {
    private static final ProducerOptions NO_RETRIES =
            ProducerOptions.DEFAULTS.withSpreading(false).withRetryOnRefusal(false);

    @Test
    void aRefusedRetryDoesNotSayThatNothingWasApplied() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            CompletableFuture<Ack> ack = send(cluster);
            cluster.next().refuse(ErrorCode.UNAVAILABLE);
            cluster.next().refuse(ErrorCode.UNKNOWN_STREAM);
            assertThat(codeOf(ack)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void aRefusalWaitsForTheAttemptThatIsStillOut() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            cluster.nodes.forEach(node -> node.answerProbes(false));
            CompletableFuture<Ack> ack = send(cluster);
            Received first = cluster.next();
            cluster.next().refuse(ErrorCode.UNKNOWN_STREAM);
            assertThatThrownBy(() -> ack.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            first.ack();
            assertThat(ack.get().accepted()).isEqualTo(1);
        }
    }

    @Test
    void a503ThatAppliedNothingLeavesNoDoubt() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            CompletableFuture<Ack> ack = send(cluster);
            cluster.next()
                    .reply(
                            503,
                            "{'error':{'code':'unavailable','message':'no tick; nothing was applied','retryable':true}}");
            cluster.next().refuse(ErrorCode.OVERLOADED);
            assertThat(codeOf(ack)).isEqualTo(ErrorCode.OVERLOADED);
        }
    }

    private static CompletableFuture<Ack> send(FakeCluster cluster) {
        return cluster.client
                .producer("s", NO_RETRIES)
                .send(Bytes.of("{}\n".getBytes(StandardCharsets.UTF_8)), RecordFormat.NDJSON);
    }

    private static ErrorCode codeOf(CompletableFuture<Ack> ack) throws Exception {
        return ack.handle((done, failure) -> ((MillraceException) Futures.causeOf(failure)).code())
                .get();
    }
}
