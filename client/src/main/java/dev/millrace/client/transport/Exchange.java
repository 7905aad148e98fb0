package dev.millrace.client.transport;

import dev.millrace.records.Hindsight;
import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One request to one node, whose whole reply is gathered in memory. */
abstract class Exchange implements ConnectionPool.Waiter, Connection.Receiver {
    private static final AsciiString BACKLOG_MS = AsciiString.cached("Backlog-Ms");
    private static final AsciiString SECOND_NODE = AsciiString.cached("Second-Node");

    final Node node;

    private final ByteArrayOutputStream body = new ByteArrayOutputStream(128);
    private final Request request;
    private @Nullable Connection connection;
    private int status;
    private @Nullable String nextNode;
    private @Nullable String secondNode;
    private @Nullable String lostSince;
    private @Nullable String cluster;
    private @Nullable Future<?> timer;
    private boolean over;

    Exchange(Node node, Request request) {
        this.request = request;
        this.node = node;
    }

    abstract void onReply(int httpStatus, Bytes replyBody);

    abstract void onNoReply(String reason, boolean mayHaveArrived);

    /** Sends the request when its turn for a connection comes. The wait counts towards the timeout. */
    final void start(Dispatcher dispatcher, long timeoutMs) {
        startTimer(dispatcher, timeoutMs);
        dispatcher.poolFor(node).enqueue(this);
    }

    final void startAtOnce(Dispatcher dispatcher, long timeoutMs) {
        startTimer(dispatcher, timeoutMs);
        use(dispatcher.poolFor(node).take());
    }

    /** In place of the timeout that it was started with. Requests behind it keep theirs, and so the connection. */
    final void giveUpIn(Dispatcher dispatcher, long timeoutMs) {
        if (connection == null || connection.isLastInLine(this)) {
            Objects.requireNonNull(timer).cancel(false);
            startTimer(dispatcher, timeoutMs);
        }
    }

    private void startTimer(Dispatcher dispatcher, long timeoutMs) {
        timer = dispatcher.schedule(timeoutMs, () -> {
            IOException silence = new IOException("no reply in " + timeoutMs + " ms");
            if (connection != null) {
                connection.fail(silence);
            } else {
                onFailure(silence);
            }
        });
    }

    /** Where the reply says that the producer's next request should go. */
    final @Nullable String nextNode() {
        return nextNode;
    }

    /** Where the reply says that the producer should race, and go if it surges. */
    final @Nullable String secondNode() {
        return secondNode;
    }

    /** Gives a successful reply to the witness that the request may have carried. */
    final void tell(Witness witness, Bytes replyBody) {
        if (cluster != null) {
            witness.onNamed(cluster);
        }
        if (lostSince != null) {
            witness.onLoss(Long.parseLong(lostSince));
        }
        witness.onReply(replyBody, request.habits().witness(), Dispatcher.nowMs());
    }

    final boolean isSent() {
        return connection != null;
    }

    @Override
    public boolean stillWaiting() {
        return !over;
    }

    @Override
    public @Nullable Connection shared() {
        return null;
    }

    /** Its connection, if a request may follow it there. */
    final @Nullable Connection roomBehind() {
        return connection != null && connection.isLastInLine(this) && node.runsPipelines() ? connection : null;
    }

    @Override
    public final void use(Connection granted) {
        connection = granted;
        granted.send(request, this);
    }

    @Override
    public final void onHead(HttpResponse head) {
        status = head.status().code();
        nextNode = head.headers().get("Next-Node");
        secondNode = head.headers().get(SECOND_NODE);
        Integer backlogMs = head.headers().getInt(BACKLOG_MS);
        if (backlogMs != null) {
            node.onBacklog(backlogMs);
        }
        lostSince = head.headers().get(Hindsight.LOST_SINCE);
        cluster = head.headers().get(Hindsight.CLUSTER);
    }

    @Override
    public final void onContent(ByteBuf content) {
        body.writeBytes(ByteBufUtil.getBytes(content));
    }

    @Override
    public final void onEnd() {
        if (end()) {
            onReply(status, Bytes.of(body.toByteArray()));
        }
    }

    @Override
    public final void onFailure(Throwable cause) {
        if (end()) {
            onNoReply(Connection.describe(node, cause), isSent() && !(cause instanceof ConnectException));
        }
    }

    private boolean end() {
        Objects.requireNonNull(timer).cancel(false);
        boolean first = !over;
        over = true;
        return first;
    }
}
