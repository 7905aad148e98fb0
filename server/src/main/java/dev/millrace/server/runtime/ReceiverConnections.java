package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.io.HttpClientConnectionManager;
import org.apache.hc.client5.http.io.HttpClientConnectionOperator;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.URIScheme;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.pool.PoolReusePolicy;
import org.apache.hc.core5.util.TimeValue;

/**
 * Connects straight to sinks' receivers. The library's own way would use the JVM's SOCKS proxy, and needs the module {@code jdk.net}, which
 * a runtime made by {@code jlink} may lack.
 */
final class ReceiverConnections implements HttpClientConnectionOperator {
    private static final Http1Config HEAD_LIMITS = Http1Config.custom()
            .setMaxLineLength(64 << 10)
            .setMaxHeaderCount(256)
            .build();

    private ReceiverConnections() {}

    /** No sink waits for another's connection. Each has at most two in use. */
    static HttpClientConnectionManager newPool() {
        PoolingHttpClientConnectionManager pool = new PoolingHttpClientConnectionManager(
                new ReceiverConnections(),
                PoolConcurrencyPolicy.LAX,
                PoolReusePolicy.LIFO,
                TimeValue.NEG_ONE_MILLISECOND,
                null,
                ManagedHttpClientConnectionFactory.builder()
                        .http1Config(HEAD_LIMITS)
                        .incomingContentLengthStrategy(ReceiverConnections::lengthOf)
                        .build());
        pool.setDefaultMaxPerRoute(Integer.MAX_VALUE);
        pool.setDefaultConnectionConfig(ConnectionConfig.custom()
                .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                .build());
        return pool;
    }

    /** An answer's status counts even if its length is unclear, as when a proxy has stated it twice. */
    private static long lengthOf(HttpMessage answer) {
        try {
            return DefaultContentLengthStrategy.INSTANCE.determineLength(answer);
        } catch (HttpException unclear) {
            answer.setHeader("Connection", "close");
            return 0;
        }
    }

    /** The socket is bound first, so that a cancel ends any wait. */
    @Override
    public void connect(
            ManagedHttpClientConnection connection,
            HttpHost host,
            InetSocketAddress local,
            TimeValue timeout,
            SocketConfig config,
            HttpContext context)
            throws IOException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        connection.bind(socket);
        socket.setTcpNoDelay(true);
        socket.connect(new InetSocketAddress(host.getHostName(), host.getPort()));
        if (URIScheme.HTTPS.same(host.getSchemeName())) {
            upgrade(connection, host, context);
        }
    }

    @Override
    public void upgrade(ManagedHttpClientConnection connection, HttpHost host, HttpContext context) throws IOException {
        Socket plain = connection.getSocket();
        SSLSocket secure;
        try {
            secure = (SSLSocket) SSLContext.getDefault()
                    .getSocketFactory()
                    .createSocket(plain, host.getHostName(), host.getPort(), true);
        } catch (NoSuchAlgorithmException badStore) {
            throw new SSLException(badStore);
        }
        SSLParameters parameters = secure.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secure.setSSLParameters(parameters);
        secure.startHandshake();
        connection.bind(secure, plain);
    }
}
