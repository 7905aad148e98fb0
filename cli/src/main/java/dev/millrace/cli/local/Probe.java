package dev.millrace.cli.local;

import dev.millrace.client.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One try at one node, where the client library would try again and elsewhere. */
final class Probe {
    static final int NO_ANSWER = 0;
    static final int OK = 200;

    private static final int TIMEOUT_MS = 3_000;

    record Answer(int status, byte[] body) {}

    private final @Nullable String token;
    private final @Nullable SSLSocketFactory tls;

    Probe(Credentials credentials) throws IOException {
        token = credentials.token();
        tls = credentials.authority() == null ? null : trusting(credentials.authority());
    }

    Answer get(LocalNode node, String path) {
        try {
            HttpURLConnection call =
                    (HttpURLConnection) node.url().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
            if (call instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(tls);
                secure.setRequestProperty("Authorization", "Bearer " + token);
            }
            call.setConnectTimeout(TIMEOUT_MS);
            call.setReadTimeout(TIMEOUT_MS);
            int status = call.getResponseCode();
            byte[] body = status == OK ? call.getInputStream().readAllBytes() : new byte[0];
            call.disconnect();
            return new Answer(status, body);
        } catch (IOException e) {
            return new Answer(NO_ANSWER, new byte[0]);
        }
    }

    private static SSLSocketFactory trusting(Path authority) throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        return context.context().getSocketFactory();
    }
}
