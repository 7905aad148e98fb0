package dev.millrace.server.runtime;

import java.io.IOException;
import java.net.Socket;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.core5.http.io.HttpMessageParser;
import org.apache.hc.core5.util.Timeout;

/** One connection to a sink's receiver. */
final class ReceiverConnection extends DefaultBHttpClientConnection implements ManagedHttpClientConnection {
    private static final int MOST_HEAD_BYTES = 384 << 10;
    private static final Http1Config ANY_HEADERS = Http1Config.custom()
            .setMaxLineLength(MOST_HEAD_BYTES)
            .setMaxHeaderCount(MOST_HEAD_BYTES)
            .build();

    ReceiverConnection() {
        super(ANY_HEADERS, null, null, ReceiverConnection::lengthOf, null, null, new BoundedHeads());
    }

    /** The library limits only the length and the number of headers, and not their sum. */
    private static final class BoundedHeads extends DefaultHttpResponseParserFactory {
        BoundedHeads() {
            super(ANY_HEADERS);
        }

        @Override
        public HttpMessageParser<ClassicHttpResponse> create() {
            HttpMessageParser<ClassicHttpResponse> parser = super.create();
            return (buffer, in) -> parser.parse(
                    buffer,
                    BoundedInputStream.builder()
                            .setInputStream(in)
                            .setMaxCount(MOST_HEAD_BYTES)
                            .setOnMaxCount((most, count) -> {
                                throw new IOException("the answer's head is too long");
                            })
                            .get());
        }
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
