package dev.millrace.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.millrace.records.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A node on loopback that a test answers by hand, one request at a time. Only its readiness, its first home and its stream's columns are automatic. */
final class FakeNode implements AutoCloseable {
    /** No test depends on this. It only turns a hang into a failure. */
    static final long PATIENCE_S = 30;

    private final HttpServer server;
    private final BlockingQueue<Received> requests;
    private final AtomicInteger probes = new AtomicInteger();
    private volatile int bytesPerSecond = Integer.MAX_VALUE;
    private volatile boolean answersProbes = true;
    private volatile @Nullable String firstHome;
    private volatile String stream =
            "{'name':'s','columns':[{'name':'id','type':'INT'},{'name':'site','type':'VARCHAR'}]}";

    /** Nodes that share a queue let a test take the next request wherever it arrives. */
    FakeNode(BlockingQueue<Received> requests) {
        this.requests = requests;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", this::receive);
        server.start();
    }

    private void receive(HttpExchange exchange) throws IOException {
        Received request = new Received(this, exchange, read(exchange.getRequestBody()));
        boolean describes = request.path().matches("/v1/streams/[^/]+");
        if (request.path().startsWith("/v1/home")) {
            if (answersProbes) {
                request.reply(firstHome == null ? 404 : 200, "{'node':'" + firstHome + "'}");
            }
        } else if (!describes && !request.path().equals("/v1/ready")) {
            requests.add(request);
        } else if (answersProbes) {
            probes.addAndGet(describes ? 0 : 1);
            request.reply(200, describes ? stream : "{}");
        }
    }

    private byte[] read(InputStream body) throws IOException {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        while (true) {
            byte[] part = body.readNBytes(bytesPerSecond);
            all.writeBytes(part);
            if (part.length < bytesPerSecond) {
                return all.toByteArray();
            }
            try {
                Thread.sleep(1_000);
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        }
    }

    /** As over a slow link. */
    void readEachSecond(int bytes) {
        bytesPerSecond = bytes;
    }

    void nameFirstHome(FakeNode home) {
        firstHome = home.url().getAuthority();
    }

    URI url() {
        try {
            InetSocketAddress address = server.getAddress();
            return new URI("http", null, address.getAddress().getHostAddress(), address.getPort(), null, null, null);
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }

    void describeStreamAs(String json) {
        stream = json;
    }

    int probesAnswered() {
        return probes.get();
    }

    void answerProbes(boolean answer) {
        answersProbes = answer;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    /** JSON is given with single quotes, to spare the escapes. */
    record Received(FakeNode node, HttpExchange exchange, byte[] body) {
        String path() {
            return exchange.getRequestURI().toString();
        }

        String header(String name) {
            return exchange.getRequestHeaders().getFirst(name);
        }

        long sequence() {
            return Long.parseLong(header("Producer-Seq"));
        }

        String json() {
            return new String(body, StandardCharsets.UTF_8).replace('"', '\'');
        }

        void reply(int status, String json) throws IOException {
            exchange.sendResponseHeaders(status, 0);
            write(json);
            exchange.close();
        }

        void ack() throws IOException {
            reply(200, "{'accepted':1,'accepted_at':5,'first_offset':" + sequence() + ",'duplicate':false}");
        }

        void refuse(ErrorCode code) throws IOException {
            reply(code.httpStatus(), error(code));
        }

        static String error(ErrorCode code) {
            return "{'error':{'code':'%s','message':'as told','retryable':%b,'retry_after_ms':1}}\n"
                    .formatted(code.wireName(), code.retryable());
        }

        /** Begins or continues a streamed reply. */
        void write(String json) throws IOException {
            if (exchange.getResponseCode() < 0) {
                exchange.sendResponseHeaders(200, 0);
            }
            exchange.getResponseBody().write(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
        }
    }
}
