package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import dev.millrace.testkit.KnownBug;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpReceiversTest {
    @Test
    void aListEndsWhenItsReaderThrows() throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String url = "http://127.0.0.1:" + receiver.getLocalPort() + "/api/v2/alerts?key=k";
            CompletableFuture<?> listed = new HttpReceivers()
                    .listAlerts(new SinkTarget(SinkTarget.Format.ALERTMANAGER, url, null), "a=b", bytes -> {
                        throw new IllegalStateException("enough");
                    });
            try (Socket call = receiver.accept()) {
                call.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n[".getBytes(StandardCharsets.UTF_8));
                assertThat(new String(call.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                        .startsWith("GET /api/v2/alerts?key=k&filter=a%3Db ");
                listed.join();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 0", "Content-Length: 2", "Transfer-Encoding: chunked"})
    void a204IsTakenWhateverBodyItAnnounces(String header) throws Exception {
        assertThat(refusalAfter("HTTP/1.1 204 No Content\r\n" + header)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {307, 401, 404, 407, 503})
    void anyOtherStatusIsNamed(int status) throws Exception {
        assertThat(refusalAfter("HTTP/1.1 " + status + " No\r\nWWW-Authenticate: Basic\r\nContent-Length: 0")
                        .orElseThrow())
                .contains("answered " + status);
    }

    @Test
    void soIsAnAnswerThatIsNoHttp() throws Exception {
        assertThat(refusalAfter("SSH-2.0-OpenSSH").orElseThrow()).contains("does not speak HTTP");
    }

    @KnownBug(value = "N23", shows = "answered 103")
    @Test
    void anInterimAnswerIsPassedOver() throws Exception {
        assertThat(refusalAfter("HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 0"))
                .isEmpty();
    }

    private static Optional<String> refusalAfter(String head) throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            SinkTarget target =
                    new SinkTarget(SinkTarget.Format.JSON, "http://127.0.0.1:" + receiver.getLocalPort(), null);
            CompletableFuture<Optional<String>> refusal =
                    new HttpReceivers().post(target, "key", Bytes.of("[]".getBytes(StandardCharsets.UTF_8)));
            try (Socket call = receiver.accept()) {
                for (int next = 0; next != ']'; next = call.getInputStream().read()) {
                    assertThat(next).isNotNegative();
                }
                call.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
                return refusal.join();
            }
        }
    }
}
