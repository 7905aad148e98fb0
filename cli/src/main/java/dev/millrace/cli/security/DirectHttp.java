package dev.millrace.cli.security;

import dev.millrace.client.Credentials;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Opens requests to one server, with a command's credentials. */
public final class DirectHttp {
    /** A socket takes so much at once, even if its server has frozen. */
    private static final int PIECE_BYTES = 16 << 10;

    private final @Nullable String token;
    private final @Nullable SSLSocketFactory tls;

    public DirectHttp(Credentials credentials) throws IOException {
        this(credentials.token(), credentials.authority());
    }

    public DirectHttp(@Nullable String token, @Nullable Path authority) throws IOException {
        this.token = token;
        tls = authority == null ? null : trusting(authority);
    }

    /** The token is sent only over TLS. */
    public HttpURLConnection open(URI url, int timeoutMs) throws IOException {
        HttpURLConnection call = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        if (call instanceof HttpsURLConnection secure) {
            if (tls != null) {
                secure.setSSLSocketFactory(tls);
            }
            if (token != null) {
                secure.setRequestProperty("Authorization", "Bearer " + token);
            }
        }
        call.setInstanceFollowRedirects(false);
        call.setConnectTimeout(timeoutMs);
        call.setReadTimeout(timeoutMs);
        return call;
    }

    /** Sends any body, and gives the whole of the reply's, whatever its status. */
    public static byte[] exchange(HttpURLConnection call, @Nullable Bytes body) throws IOException {
        if (body != null) {
            call.setDoOutput(true);
            if (body.length() <= PIECE_BYTES) {
                write(call, body, () -> {});
            } else {
                call.setFixedLengthStreamingMode(body.length());
                Watchdog.await(call.getReadTimeout(), onProgress -> write(call, body, onProgress), call::disconnect);
            }
        }
        InputStream stream = call.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
                ? call.getInputStream()
                : call.getErrorStream();
        try (InputStream in = Objects.requireNonNullElse(stream, InputStream.nullInputStream())) {
            if (call.getContentLength() < 0) {
                return in.readAllBytes();
            }
            byte[] reply = new byte[call.getContentLength()];
            new DataInputStream(in).readFully(reply);
            return reply;
        }
    }

    private static Bytes write(HttpURLConnection call, Bytes body, Runnable onProgress) throws IOException {
        try (OutputStream out = call.getOutputStream()) {
            for (int at = 0; at < body.length(); at += PIECE_BYTES) {
                onProgress.run();
                out.write(body.array(), body.offset() + at, Math.min(PIECE_BYTES, body.length() - at));
            }
        }
        return body;
    }

    private static SSLSocketFactory trusting(Path authority) throws IOException {
        try {
            JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(authority.toFile())
                    .build();
            return context.context().getSocketFactory();
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot read a certificate from " + authority, e);
        }
    }
}
