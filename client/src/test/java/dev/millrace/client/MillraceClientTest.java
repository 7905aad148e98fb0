package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(FakeNode.PATIENCE_S)
class MillraceClientTest {
    @Test
    void statementsAreRetriedUnderOneNumber() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            CompletableFuture<List<StatementResult>> results =
                    CompletableFuture.supplyAsync(() -> cluster.client.sql("DROP QUERY q"));
            Received first = cluster.next();
            first.refuse(ErrorCode.UNAVAILABLE);
            Received second = cluster.next();
            second.reply(200, "{'results':[{'name':'q','ends_at':7}]}");

            assertThat(results.get())
                    .containsExactly(new StatementResult("q", OptionalLong.empty(), OptionalLong.of(7)));
            assertThat(second.header("Producer-Id")).isNotBlank().isEqualTo(first.header("Producer-Id"));
            assertThat(second.sequence()).isEqualTo(first.sequence());
        }
    }

    /** If this machine stalls, a probe does go unanswered. So it tries until it sees the client wait. */
    @Test
    void longStatementsGoToASecondNodeOnlyOnceTheFirstIsSilent() throws Exception {
        for (boolean hasWaited = false; !hasWaited; ) {
            try (FakeCluster cluster = new FakeCluster(2)) {
                CompletableFuture<List<StatementResult>> results =
                        CompletableFuture.supplyAsync(() -> cluster.client.sql("DROP QUERY q;".repeat(10_000)));
                FakeNode compiling = cluster.next().node();
                while (!cluster.hasRequest() && compiling.probesAnswered() < 5) {
                    Thread.sleep(5);
                }
                hasWaited = !cluster.hasRequest();

                compiling.answerProbes(false);
                Received copy = cluster.next();
                assertThat(copy.node()).isNotSameAs(compiling);
                copy.reply(200, "{'results':[]}");
                assertThat(results.get()).isEmpty();
            }
        }
    }

    @Test
    void eachTryOfAConsentSaysWhenItWasSentByTheNodesClock() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            long ownMs = System.currentTimeMillis();
            long nodesMs = ownMs - 86_400_000;
            var reply = CompletableFuture.supplyAsync(() -> cluster.client.post("/v1/accept-loss", ""));
            Received first = cluster.next();
            first.exchange().getResponseHeaders().add("Node-Time", Long.toString(nodesMs));
            first.refuse(ErrorCode.UNAVAILABLE);
            Received second = cluster.next();
            second.reply(200, "{}");

            assertThat(reply.get()).isEqualTo("{}");
            assertThat(Long.parseLong(first.header("Sent-At"))).isBetween(ownMs - 60_000, ownMs + 60_000);
            assertThat(Long.parseLong(second.header("Sent-At"))).isBetween(nodesMs - 60_000, nodesMs + 60_000);
        }
    }

    @Test
    void aRefusalShowsTheCallThatMetIt() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            CompletableFuture<?> results = CompletableFuture.supplyAsync(() -> cluster.client.sql("DROP QUERY q"));
            cluster.next().refuse(ErrorCode.UNKNOWN_QUERY);

            assertThatThrownBy(results::join).cause().hasStackTraceContaining("MillraceClient.sql");
        }
    }

    @Test
    void statementsThatFindNoRoomForTheirNumberGoWithoutOneAndAtMostOnce() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            CompletableFuture<List<StatementResult>> results =
                    CompletableFuture.supplyAsync(() -> cluster.client.sql("DROP QUERY q"));
            Received received = cluster.next();
            // A slow machine may have hedged the numbered request.
            for (; received.header("Producer-Id") != null; received = cluster.next()) {
                received.reply(
                        413,
                        Received.error(ErrorCode.LIMIT_EXCEEDED).replace("as told", received.header("Producer-Id")));
            }
            received.exchange().close();

            assertThatThrownBy(results::join).hasMessageContaining("it may have been applied");
        }
    }

    @Test
    void theLogIsReadOnFromWhereANodeLeftOff() throws Exception {
        try (FakeCluster cluster = new FakeCluster(2)) {
            List<String> records = new CopyOnWriteArrayList<>();
            CompletableFuture<Long> end =
                    CompletableFuture.supplyAsync(() -> cluster.client.readLog("s", 4, records::add));
            cluster.next().write("{'error':4}\n{'error':5}\n" + Received.error(ErrorCode.UNAVAILABLE));
            Received rest = cluster.next();
            rest.reply(200, "{'error':6}\n");

            assertThat(end.get()).isEqualTo(7);
            assertThat(rest.path()).isEqualTo("/v1/streams/s/records?from=6");
            assertThat(records).containsExactly("{\"error\":4}", "{\"error\":5}", "{\"error\":6}");
        }
    }

    @Test
    void aClusterThatWasNeverReachedFailsWithoutWaitingOutTheTimeout() {
        try (FakeCluster cluster = new FakeCluster(2)) {
            cluster.nodes.forEach(FakeNode::close);
            assertThatThrownBy(cluster.client::status).hasMessageStartingWith("no node could be reached");
            assertThatThrownBy(cluster.client.subscribe(List.of(Cursor.fromNow("q")), window -> {})::await)
                    .hasMessageStartingWith("no node could be reached");
        }
    }
}
