package dev.millrace.server.runtime;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.util.TimeValue;

/** One request to a sink's receiver. The calling thread does all its reads and writes. It uses no proxy, and follows no redirect. */
final class ReceiverCall {
    /** Many servers close a connection that has been idle for 5 s, and a post might meet that instant. */
    private static final TimeValue LONGEST_IDLE = TimeValue.ofSeconds(4);

    private static final CloseableHttpClient CLIENT = HttpClients.custom()
            .setConnectionManager(ReceiverConnections.newPool())
            .setRoutePlanner(new DefaultRoutePlanner(null))
            .setDefaultRequestConfig(RequestConfig.custom()
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .setConnectionKeepAlive(LONGEST_IDLE)
                    .build())
            .evictIdleConnections(LONGEST_IDLE)
            .setUserAgent("Millrace")
            .disableAutomaticRetries()
            .disableConnectionState()
            .disableContentCompression()
            .disableCookieManagement()
            .disableRedirectHandling()
            .build();

    /** The receiver has not had the whole post. */
    static final class WithheldException extends IOException {
        private static final long serialVersionUID = 1L;
    }

    private final HttpUriRequestBase request;

    private ReceiverCall(String method, SinkTarget target, String url) {
        request = new HttpUriRequestBase(method, URI.create(URI.create(url).toASCIIString()));
        request.setHeader("Accept", "*/*");
        if (target.authorization() != null) {
            request.setHeader("Authorization", target.authorization());
        }
    }

    static ReceiverCall get(SinkTarget target, String url) {
        return new ReceiverCall("GET", target, url);
    }

    /** @param isStale whether another node may have taken the sink over. It is asked just before the last byte, which is then withheld */
    static ReceiverCall post(SinkTarget target, String idempotencyKey, Bytes body, BooleanSupplier isStale) {
        ReceiverCall call = new ReceiverCall("POST", target, target.address());
        call.request.setHeader("Idempotency-Key", idempotencyKey);
        call.request.setEntity(new EntityTemplate(body.length(), ContentType.create("application/json"), null, out -> {
            int last = body.offset() + body.length() - 1;
            out.write(body.array(), body.offset(), last - body.offset());
            out.flush();
            if (isStale.getAsBoolean()) {
                throw new WithheldException();
            }
            out.write(body.array(), last, 1);
            out.flush();
        }));
        return call;
    }

    /** Returns at the answer's end. The reader gets its body in pieces, and may throw to end the call. */
    void make(IntConsumer onStatus, Consumer<byte[]> reader) throws IOException {
        // Closing an answer would first read all the rest of it, so only the body's end or a cancel frees the
        // connection.
        try {
            ClassicHttpResponse answer = CLIENT.executeOpen(null, request, null);
            onStatus.accept(answer.getCode());
            if (answer.getEntity() != null) {
                InputStream in = answer.getEntity().getContent();
                byte[] piece = new byte[1 << 14];
                for (int length = in.read(piece); length >= 0; length = in.read(piece)) {
                    reader.accept(Arrays.copyOf(piece, length));
                }
            }
        } finally {
            cancel();
        }
    }

    /** Closes the connection, unless the answer has ended. Safe from any thread. */
    void cancel() {
        request.cancel();
    }
}
