package dev.millrace.server.http;

import dev.millrace.cluster.admission.Callers;
import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.ReplyBudget;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Netty reads HTTP itself. These are the parts of a request that the server reads after it. */
class RequestFuzzTest {
    private static final Fuzzer FUZZER = Fuzzer.refusing(MillraceException.class);

    @Test
    void urls() {
        HttpLimits limits = HttpLimits.within(HttpFixture.withBodyBytes(8 << 20));
        Site site = new Site(
                new FakeNode(),
                new BrowserGuard("localhost", true, false),
                limits,
                new BodyBudget(limits.memory()),
                new ReplyBudget(limits.memory()),
                new Connections(false, limits.connections()),
                new ReplyCounts(),
                new Callers(),
                null,
                () -> {
                    throw new UnsupportedOperationException();
                });
        Reception reception = new Reception(site, new EmbeddedChannel());
        byte[] url = utf8("/v1/streams/caf%C3%A9%20au%20lait/records?from=12&limit=345");
        FUZZER.run(10_000, random -> new Fuzzer.Case(url, input -> Futures.join(reception.route(get(input)))));
    }

    @Test
    void subscriptions() {
        byte[] body = utf8(
                "{\"queries\": [{\"name\": \"é\", \"after\": 1800000000000}, {\"name\": \"b\", \"after\": null}]}");
        FUZZER.run(
                10_000, random -> new Fuzzer.Case(body, input -> SubscribeBody.parse(Requests.utf8(Bytes.of(input)))));
    }

    @Test
    void tokens() {
        byte[] body = utf8("{\"name\": \"ana-laptop\", \"user\": \"ana\", \"roles\": [\"read\", \"define\"]}");
        FUZZER.run(10_000, random -> new Fuzzer.Case(body, input -> TokenBody.parse(Requests.utf8(Bytes.of(input)))));
    }

    /** Netty has already refused a URL with a space or a control character. */
    private static HttpRequest get(byte[] url) {
        String text = new String(url, StandardCharsets.ISO_8859_1).replaceAll("[\\x00-\\x20\\x7f]", "_");
        return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, text);
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
