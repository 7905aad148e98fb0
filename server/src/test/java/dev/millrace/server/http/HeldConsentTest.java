package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consent that may have been held up on its way never reaches the node. */
class HeldConsentTest extends HttpFixture {
    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/accept-loss", "POST /v1/nodes/a:1/lost"})
    void oneThatEndsASilenceIsRefusedAndItsConnectionClosed(String command) throws Exception {
        serveWithConsentFor(10);
        assertThat(client.sendHead("GET /v1/health").read().status()).isEqualTo(200);
        Thread.sleep(50);

        assertError(client.sendHead(command), 503, "\"retryable\":true");

        assertThat(client.wasClosedByServer()).isTrue();
        assertThat(node.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"POST /v1/accept-loss, -2", "POST /v1/accept-loss, 2", "POST /v1/nodes/a:1/lost, -2"})
    void oneThatNamesAnotherTimeIsRefusedAndToldTheNodes(String command, int lifetimes) throws IOException {
        long sentAt = System.currentTimeMillis() + lifetimes * ANY_AGE_MS;

        RawClient.Response refusal =
                client.sendHead(command, "Sent-At: " + sentAt).read();

        assertThat(refusal.status()).isEqualTo(503);
        assertThat(node.calls).isEmpty();
        String now = "Sent-At: " + refusal.headers().get("node-time");
        assertThat(connect().sendHead(command, now).read().status()).isEqualTo(200);
        assertThat(node.calls).hasSize(1);
        assertError(connect().sendHead(command, "Sent-At: today"), 400, "Sent-At");
    }
}
