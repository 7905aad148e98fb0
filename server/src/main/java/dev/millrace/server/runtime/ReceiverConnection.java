package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.Socket;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.util.Timeout;

/** One connection to a sink's receiver. */
final class ReceiverConnection extends DefaultBHttpClientConnection implements ManagedHttpClientConnection {
    private static final Http1Config HEAD_LIMITS = Http1Config.custom()
            .setMaxLineLength(64 << 10)
            .setMaxHeaderCount(256)
            .build();

    ReceiverConnection() {
        super(HEAD_LIMITS, null, null, ReceiverConnection::lengthOf, null, null, null);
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

    /** Bytes that came after the last answer would be taken for the next. */
    @Override
    public boolean isStale() throws IOException {
        return super.isStale() || isDataAvailable(Timeout.ONE_MILLISECOND);
    }

    @Override
    public Socket getSocket() {
        return getSocketHolder().getSocket();
    }

    @Override
    public void passivate() {}

    @Override
    public void activate() {}
}
