package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which connections a producer's requests take. The test is the node. */
@Timeout(FakeNode.PATIENCE_S)
class PipeliningTest {
    private static final String PIPELINING = "connection: pipelining";

    private final ServerSocket node = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    private final List<Socket> connections = new ArrayList<>();
    private final MillraceClient client =
            MillraceClient.connect(List.of(URI.create("http://localhost:" + node.getLocalPort())));

    PipeliningTest() throws IOException {
        node.setSoTimeout((int) FakeNode.PATIENCE_S * 1000);
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        node.close();
        for (Socket connection : connections) {
            connection.close();
        }
    }

    @Test
    void aProducerThatIsBehindKeepsToOneConnectionWhichNoOtherUses() throws Exception {
        Producer producer = client.producer("s");
        try (Peer first = afterOneReply(producer, PIPELINING)) {
            List<CompletableFuture<Ack>> acks = send(producer, 40);
            for (int sequence = 1; sequence <= acks.size(); sequence++) {
                assertThat(first.readHead()).contains("Producer-Seq: " + sequence);
            }
            send(client.producer("s"), 1);
            try (Peer second = new Peer()) {
                assertThat(second.readHead()).contains("Producer-Seq: 0");
                for (int offset = 0; offset < acks.size(); offset++) {
                    first.ack(offset, PIPELINING);
                    assertThat(acks.get(offset).get().firstOffset()).isEqualTo(offset);
                }
            }
        }
    }

    @Test
    void allThatWereOnABrokenConnectionGoAgainInOrder() throws Exception {
        Producer producer = client.producer("s");
        try (Peer first = afterOneReply(producer, PIPELINING)) {
            send(producer, 3);
            Stream.generate(first::readHead)
                    .limit(3)
                    .forEach(head -> assertThat(head).isNotEmpty());
            first.ack(0, "connection: close");
        }
        try (Peer second = new Peer()) {
            assertThat(second.readHead()).contains("Producer-Seq: 2");
            assertThat(second.readHead()).contains("Producer-Seq: 3", "Producer-After: 2");
        }
    }

    @Test
    void throughAProxyEachRequestHasItsOwn() throws Exception {
        Producer producer = client.producer("s");
        try (Peer first = afterOneReply(producer, "connection: keep-alive")) {
            send(producer, 2);
            try (Peer second = new Peer()) {
                assertThat(first.readHead()).contains("Producer-Seq: 1");
                assertThat(second.readHead()).contains("Producer-Seq: 2");
            }
        }
    }

    @Test
    void aProducerThatAbandonsRefusedRequestsDoesNotAskToWait() throws Exception {
        send(client.producer("s", ProducerOptions.DEFAULTS.withRetryOnRefusal(false)), 1);
        try (Peer peer = new Peer()) {
            assertThat(peer.readHead()).isNotEmpty().noneMatch(line -> line.startsWith("Prefer"));
        }
    }

    private Peer afterOneReply(Producer producer, String header) throws Exception {
        CompletableFuture<Ack> ack = send(producer, 1).get(0);
        Peer peer = new Peer();
        assertThat(peer.readHead()).contains(PIPELINING, "Prefer: wait=1");
        peer.ack(0, header);
        ack.get();
        return peer;
    }

    private static List<CompletableFuture<Ack>> send(Producer producer, int requests) {
        return Stream.generate(() -> producer.send(Bytes.EMPTY, RecordFormat.NDJSON))
                .limit(requests)
                .toList();
    }

    /** The node's end of the next connection. */
    private final class Peer implements AutoCloseable {
        private final Socket socket;
        private final BufferedReader in;

        /** On a slow machine the client may first probe a node that has left requests unanswered. That connection is passed over. */
        Peer() throws IOException {
            Socket accepted;
            BufferedReader reader;
            do {
                accepted = node.accept();
                connections.add(accepted);
                accepted.setSoTimeout(node.getSoTimeout());
                reader =
                        new BufferedReader(new InputStreamReader(accepted.getInputStream(), StandardCharsets.US_ASCII));
                reader.mark(1024);
            } while (reader.readLine().startsWith("GET /v1/ready"));
            reader.reset();
            socket = accepted;
            in = reader;
        }

        List<String> readHead() {
            return in.lines().takeWhile(line -> !line.isEmpty()).toList();
        }

        void ack(long offset, String header) throws IOException {
            String body = "{\"accepted\":1,\"accepted_at\":5,\"first_offset\":" + offset + ",\"duplicate\":false}";
            String head = "HTTP/1.1 200 OK\r\n" + header + "\r\ncontent-length: " + body.length() + "\r\n\r\n";
            socket.getOutputStream().write((head + body).getBytes(StandardCharsets.US_ASCII));
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
