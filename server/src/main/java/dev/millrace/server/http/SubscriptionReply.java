package dev.millrace.server.http;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.records.WindowFrames;
import dev.millrace.server.runtime.TaskCpu;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Carries a subscription's lines from the node's loop to the connection's thread, and out. */
final class SubscriptionReply implements Reply.Streamed, Subscriber {
    private final Executor thread;
    private final boolean framed;
    private final boolean tellsGoingOn;
    private @Nullable ResultText text;
    private @Nullable Subscription subscription;
    private volatile @Nullable LineStream stream;

    /** Of the lines that wait here. What is raised is in no other account, and the rest only while the subscription lasts. */
    private long raisedBytes;

    private long otherBytes;
    private boolean failed;

    private SubscriptionReply(Executor thread, boolean framed, boolean tellsGoingOn) {
        this.framed = framed;
        this.tellsGoingOn = tellsGoingOn;
        this.thread = thread;
    }

    static CompletableFuture<SubscriptionReply> open(
            NodeApi node, List<Cursor> cursors, Executor thread, HttpHeaders headers) {
        boolean framed = headers.containsValue(HttpHeaderNames.ACCEPT, WindowFrames.MEDIA_TYPE, true);
        SubscriptionReply reply =
                new SubscriptionReply(thread, framed, framed || headers.containsValue("Prefer", "going-on", true));
        return node.subscribe(cursors, reply).thenApplyAsync(reply::attach, thread);
    }

    @Override
    public CharSequence contentType() {
        return framed ? WindowFrames.MEDIA_TYPE : Reply.Streamed.super.contentType();
    }

    @Override
    public long heldBytes() {
        return raisedBytes + (failed ? otherBytes : 0);
    }

    @Override
    public boolean isEndless() {
        return !failed;
    }

    @Override
    public void start(LineStream out) {
        text = new ResultText(framed ? new ResultFrames() : null, tellsGoingOn);
        stream = out;
        Objects.requireNonNull(subscription).start();
    }

    @Override
    public void cancel() {
        Objects.requireNonNull(subscription).cancel();
    }

    @Override
    public boolean holdsLinesUp() {
        return Objects.requireNonNull(stream).awaitsClient();
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        boolean isLast = !lines.isEmpty() && lines.get(lines.size() - 1) instanceof ResultLine.Failed;
        long raised = ResultText.bytesOf(lines, ResultLine.Raised.class::isInstance);
        long other = ResultText.bytesOf(lines, line -> true) - raised;
        Runnable handOver = () -> {
            LineStream out = Objects.requireNonNull(stream);
            raisedBytes += raised;
            otherBytes += other;
            failed |= isLast;
            LineStream.Source source = Objects.requireNonNull(text).sourceOf(lines);
            Runnable onSent = () -> {
                raisedBytes -= raised;
                otherBytes -= other;
                sent.run();
                if (isLast) {
                    out.end();
                }
            };
            if (raised > 0 || isLast) {
                out.send(source, onSent);
            } else {
                out.sendUncounted(source, onSent);
            }
        };
        thread.execute(() -> TaskCpu.OF_PROCESS.charge(SubscriptionReply.class, handOver));
    }

    private SubscriptionReply attach(Subscription opened) {
        subscription = opened;
        return this;
    }
}
