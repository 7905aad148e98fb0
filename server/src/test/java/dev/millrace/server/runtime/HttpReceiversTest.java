package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpReceiversTest {
    private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 0";
    private static final Bytes BODY = Bytes.of("[]".getBytes(StandardCharsets.UTF_8));

    @Test
    void aHostsNextAddressIsTriedIfOneRefuses() throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ReceiverConnection connection = new ReceiverConnection()) {
            ReceiverConnections.connectToAny(
                    connection,
                    List.of(InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), receiver.getInetAddress()),
                    receiver.getLocalPort());
            assertThat(connection.getRemoteAddress()).isEqualTo(receiver.getLocalSocketAddress());
        }
    }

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
                assertThat(sentUntilTheEnd(call)).startsWith("GET /api/v2/alerts?key=k&filter=a%3Db ");
                listed.join();
            }
        }
    }

    @Test
    void theStatusIsAskedForBesideTheAlerts() {
        assertThat(new SinkTarget(SinkTarget.Format.ALERTMANAGER, "http://127.0.0.1/am/api/v2/alerts?key=k", null)
                        .statusAddress())
                .isEqualTo("http://127.0.0.1/am/api/v2/status?key=k");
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

    @ParameterizedTest
    @ValueSource(ints = {100, 102, 103, 199})
    void interimAnswersArePassedOver(int status) throws Exception {
        String interim = "HTTP/1.1 " + status + " Wait\r\nLink: </a>\r\n\r\n";
        assertThat(refusalAfter(interim + interim + OK)).isEmpty();
        assertThat(refusalAfter(interim + "HTTP/1.1 500 No\r\nContent-Length: 0"))
                .contains("its receiver answered 500");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.0 200 OK\r\n\r\nuntil the end",
                OK + "\r\nContent-Length: 0",
                "HTTP/1.1 202\r\nContent-Length: 0",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\nTrailer: x",
                "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 99\r\n\r\ncut short"
            })
    void aPostIsTakenWhateverFollowsItsStatus(String answer) throws Exception {
        assertThat(refusalAfter(answer)).isEmpty();
    }

    @Test
    void aHeadIsRefusedOnlyForItsWholeLength() throws Exception {
        assertThat(refusalAfter(OK + "\r\nX: y".repeat(2000) + "y".repeat(100_000)))
                .isEmpty();
        assertThat(refusalAfter(OK + "\r\nX: y".repeat(64 << 10)).orElseThrow()).contains("does not speak HTTP");
    }

    @Test
    void aConnectionThatTheReceiverHasClosedIsNotUsedAgain() throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            for (int post = 0; post < 3; post++) {
                assertThat(refusalAfter(OK, receiver)).isEmpty();
            }
        }
    }

    @Test
    void aPostThatHasGoneStaleNeverGetsItsLastByte() throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ReceiverCall post = ReceiverCall.post(targetAt(receiver), "key", BODY, () -> true);
            assertThatThrownBy(() -> post.make(status -> {}, bytes -> {}))
                    .isInstanceOf(ReceiverCall.WithheldException.class);
            try (Socket call = receiver.accept()) {
                assertThat(sentUntilTheEnd(call)).endsWith("\r\n\r\n[");
            }
        }
    }

    @Test
    void aStoppingNodeFinishesItsPostAndBeginsNoOther() throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            HttpReceivers receivers = new HttpReceivers();
            CompletableFuture<Optional<String>> first = receivers.post(targetAt(receiver), "first", BODY);
            CompletableFuture<?> finished = receivers.finishPosts();
            CompletableFuture<Optional<String>> second = receivers.post(targetAt(receiver), "second", BODY);
            assertThat(finished).isNotDone();
            assertThat(second).isCompletedWithValue(Optional.of("its node was stopping"));

            answerWith(OK, receiver);
            finished.join();
            assertThat(first.join()).isEmpty();
            receiver.setSoTimeout(100);
            assertThatThrownBy(receiver::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.0 204 No Content", OK + "\r\nConnection: close"})
    void aReceiverThatAnswersFirstCanStillReadTheWholePost(String head) throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Optional<String>> refusal = new HttpReceivers().post(targetAt(receiver), "key", BODY);
            try (Socket call = receiver.accept()) {
                call.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
                assertThat(refusal.join()).isEmpty();
                assertThat(sentUntilTheEnd(call)).endsWith("[]");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"}", "HTTP/1.1 408 Idle\r\nContent-Length: 0\r\n\r\n"})
    void bytesAfterAnAnswerAreNotTakenForTheNext(String stray) throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Optional<String>> first = new HttpReceivers().post(targetAt(receiver), "first", BODY);
            try (Socket call = receiver.accept()) {
                call.getOutputStream().write((OK + "\r\n\r\n" + stray).getBytes(StandardCharsets.UTF_8));
                assertThat(first.join()).isEmpty();
                CompletableFuture<Optional<String>> second =
                        new HttpReceivers().post(targetAt(receiver), "second", BODY);
                assertThat(sentUntilTheEnd(call)).doesNotContain("second");
                answerWith(OK, receiver);
                assertThat(second.join()).isEmpty();
            }
        }
    }

    /** It fails at a reset. */
    private static String sentUntilTheEnd(Socket call) throws Exception {
        return new String(call.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static SinkTarget targetAt(ServerSocket receiver) {
        return new SinkTarget(SinkTarget.Format.JSON, "http://127.0.0.1:" + receiver.getLocalPort(), null);
    }

    private static Optional<String> refusalAfter(String head) throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return refusalAfter(head, receiver);
        }
    }

    private static Optional<String> refusalAfter(String head, ServerSocket receiver) throws Exception {
        CompletableFuture<Optional<String>> refusal = new HttpReceivers().post(targetAt(receiver), "key", BODY);
        answerWith(head, receiver);
        return refusal.join();
    }

    private static void answerWith(String head, ServerSocket receiver) throws Exception {
        try (Socket call = receiver.accept()) {
            for (int next = 0; next != ']'; next = call.getInputStream().read()) {
                assertThat(next).isNotNegative();
            }
            call.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
        }
    }
}
