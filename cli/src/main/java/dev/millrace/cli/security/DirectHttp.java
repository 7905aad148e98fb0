package dev.millrace.cli.security;

import dev.millrace.client.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Opens requests to one node, with a command's credentials. */
public final class DirectHttp {
    private final @Nullable String token;
    private final @Nullable SSLSocketFactory tls;

    public DirectHttp(Credentials credentials) throws IOException {
        token = credentials.token();
        tls = credentials.authority() == null ? null : trusting(credentials.authority());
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

    private static SSLSocketFactory trusting(Path authority) throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        return context.context().getSocketFactory();
    }
}
