package dev.millrace.client.transport;

import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;

/** One node's reply to a feed, on a connection of its own. */
abstract class FeedAttempt implements Connection.Receiver {
    /** Takes one or more whole lines, valid during the call, or none. */
    interface Taker {
        void take(Bytes lines) throws IOException;
    }

    final Node node;
    final Connection connection;
    final LineBuffer buffer = new LineBuffer();

    /** It is 0 until the reply's head has come. */
    private int status;

    private boolean hasEnded;

    FeedAttempt(Route route, Node node) {
        this.node = node;
        connection = route.dispatcher().poolFor(node).take();
    }

    /** The node has ended its reply in good order. */
    abstract void onEnded();

    final boolean isServed() {
        return status == 200;
    }

    final Refusal refusal() {
        return Refusal.of(node, status, buffer.contents());
    }

    /** Gives the buffer's whole lines, and then drops them. */
    final void passLines(Taker taker) {
        try {
            taker.take(buffer.wholeLines());
        } catch (IOException e) {
            throw Json.malformed(String.valueOf(e.getMessage()));
        }
        buffer.dropWholeLines();
    }

    final void abandon() {
        if (!hasEnded) {
            connection.close();
        }
    }

    @Override
    public void onHead(HttpResponse head) {
        status = head.status().code();
    }

    @Override
    public final void onEnd() {
        hasEnded = true;
        onEnded();
    }
}
