package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.admission.Callers;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.records.Ack;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.runtime.SystemClock;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A real HTTP server on loopback in front of a {@link FakeNode}, and one connection to it. */
@Timeout(60)
abstract class HttpFixture {
    static final String INGEST = "POST /v1/streams/s/records";
    static final String CSV = "Content-Type: text/csv";
    static final Ack ACK = new Ack(2, 99, 40, false);

    /** Longer than a test may run. */
    static final long ANY_AGE_MS = 100_000;

    final FakeNode node = new FakeNode();
    RawClient client;
    HttpServer server;

    private final EventLoopGroup threads = Sockets.newSpacedLoops("http", 1);
    private final EventLoopGroup producerThread = Sockets.newSpacedLoops("http-records", 1);
    private final List<RawClient> clients = new ArrayList<>();
    private Address address;

    @BeforeEach
    void serveWithUsualLimits() throws IOException {
        serveWithConsentFor(ANY_AGE_MS);
    }

    void serveWithConsentFor(long consentMs) throws IOException {
        HttpLimits usual = HttpLimits.within(withBodyBytes(8 << 20));
        serve(new HttpLimits(usual.memory(), usual.bodyMs(), usual.idleMs(), consentMs, usual.connections()));
    }

    @AfterEach
    void stop() throws IOException {
        for (RawClient open : clients) {
            open.close();
        }
        producerThread.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    static MemoryAccount withBodyBytes(long bytes) {
        return new MemoryAccount(20 * bytes);
    }

    void serve(HttpLimits limits) throws IOException {
        address = FreePorts.address();
        server = new HttpServer(
                address, threads, new ProducerThread(producerThread.next(), threads, new SystemClock()), limits, null);
        server.serve(node, new Callers());
        client = connect();
    }

    /** Waits for as long as the test may run. */
    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    RawClient connect() throws IOException {
        RawClient connection = new RawClient(address);
        clients.add(connection);
        return connection;
    }

    static void assertError(RawClient from, int status, String text) throws IOException {
        RawClient.Response response = from.read();
        assertThat(response.body()).startsWith("{\"error\":{\"code\":").contains(text);
        assertThat(response.status()).isEqualTo(status);
    }

    /** JSON written with single quotes. */
    static String json(String text) {
        return text.replace('\'', '"');
    }
}
