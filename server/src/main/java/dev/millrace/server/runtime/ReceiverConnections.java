package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.io.HttpClientConnectionManager;
import org.apache.hc.client5.http.io.HttpClientConnectionOperator;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.URIScheme;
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
    /** The library would close with a reset. That takes back whatever a receiver which answered early has yet to read. */
    private static final class UnresettingSocket extends Socket {
        UnresettingSocket() {
            super(Proxy.NO_PROXY);
        }

        @Override
        public void setSoLinger(boolean on, int seconds) {}
    }

    /** For all but a host's last address together. It is half of a post's time. */
    private static final int EARLIER_ADDRESSES_MS = 5_000;

    private ReceiverConnections() {}

    /** No sink waits for another's connection. Each has at most two in use. */
    static HttpClientConnectionManager newPool() {
        PoolingHttpClientConnectionManager pool = new PoolingHttpClientConnectionManager(
                new ReceiverConnections(),
                PoolConcurrencyPolicy.LAX,
                PoolReusePolicy.LIFO,
                TimeValue.NEG_ONE_MILLISECOND,
                null,
                unbound -> new ReceiverConnection());
        pool.setDefaultMaxPerRoute(Integer.MAX_VALUE);
        pool.setDefaultConnectionConfig(ConnectionConfig.custom()
                .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                .build());
        return pool;
    }

    @Override
    public void connect(
            ManagedHttpClientConnection connection,
            HttpHost host,
            InetSocketAddress local,
            TimeValue timeout,
            SocketConfig config,
            HttpContext context)
            throws IOException {
        connectToAny(connection, List.of(InetAddress.getAllByName(host.getHostName())), host.getPort());
        if (URIScheme.HTTPS.same(host.getSchemeName())) {
            upgrade(connection, host, context);
        }
    }

    /** Tries them in order. Each socket is bound first, so that a cancel ends any wait. */
    static void connectToAny(ManagedHttpClientConnection connection, List<InetAddress> addresses, int port)
            throws IOException {
        for (int tried = 1; ; tried++) {
            boolean isLast = tried == addresses.size();
            Socket socket = new UnresettingSocket();
            connection.bind(socket);
            try {
                socket.setTcpNoDelay(true);
                socket.connect(
                        new InetSocketAddress(addresses.get(tried - 1), port),
                        isLast ? 0 : EARLIER_ADDRESSES_MS / addresses.size());
                return;
            } catch (IOException unreached) {
                socket.close();
                if (isLast || !connection.isOpen()) {
                    throw unreached;
                }
            }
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
