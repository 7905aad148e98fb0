package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.records.MillraceException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and its reply. A refusal may give it a reply while its body is still coming. */
final class Exchange {
    private final ReplyForm form;
    private boolean keepsConnection;
    private @Nullable Session session;
    private @Nullable Call call;
    private @Nullable Body body;
    private @Nullable Reply reply;
    private boolean bringsRecords;
    private boolean isWhole;
    private boolean hasRun;

    Exchange(ReplyForm form) {
        this.form = form;
        keepsConnection = form.keepsConnection();
    }

    ReplyForm form() {
        return form;
    }

    void admit(Reception.Admitted admitted, Body coming) {
        session = admitted.session();
        bringsRecords = admitted.bringsRecords();
        body = coming;
        call = admitted.call();
    }

    boolean awaitsAdmission() {
        return call == null && reply == null;
    }

    @Nullable
    Session session() {
        return session;
    }

    boolean isRevoked() {
        return session != null && session.isRevoked();
    }

    /** Records run as soon as they have come. Any other request waits until its reply, which may be large, can be written. */
    boolean bringsRecords() {
        return bringsRecords;
    }

    boolean allowsNext() {
        return bringsRecords || hasSmallReply();
    }

    boolean hasSmallReply() {
        return reply instanceof AckReply
                || (reply instanceof Reply.Whole whole && whole.body().length <= LineStream.CHUNK_BYTES);
    }

    void onWhole() {
        isWhole = true;
    }

    boolean isReadyToRun() {
        return isWhole && call != null && reply == null && !hasRun;
    }

    boolean hasRun() {
        return hasRun;
    }

    /** Once the request has been refused, the rest of its body is thrown away. */
    void receive(ByteBuf part) {
        if (body != null) {
            try {
                body.append(part);
            } catch (MillraceException refusal) {
                Objects.requireNonNull(call).onBodyRefused().accept(refusal);
                throw refusal;
            }
        }
    }

    CompletableFuture<? extends Reply> run() {
        hasRun = true;
        return Objects.requireNonNull(call)
                .run()
                .apply(Objects.requireNonNull(body).finish());
    }

    void answer(Reply answer) {
        releaseBody();
        reply = answer;
        keepsConnection &= !(answer instanceof Reply.Whole whole && whole.isLast());
        call = null; // It may hold the decoded head.
    }

    /** Nobody will read the reply. A request that is running keeps its body until it is answered. */
    void abandon() {
        if (!hasRun) {
            releaseBody();
        }
        if (reply instanceof Reply.Streamed streamed) {
            streamed.cancel();
        }
    }

    void releaseBody() {
        if (body != null) {
            body.release();
            body = null;
        }
    }

    @Nullable
    Reply reply() {
        return reply;
    }

    void closeAfterwards() {
        keepsConnection = false;
    }

    boolean keepsConnection() {
        return keepsConnection;
    }

    HttpResponse response(Reply.Whole whole) {
        ByteBuf content = form.wantsBody() ? Unpooled.wrappedBuffer(whole.body()) : Unpooled.EMPTY_BUFFER;
        return describe(
                whole,
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(whole.status()), content));
    }

    /** For a body that follows in pieces. */
    HttpResponse headOf(Reply.Whole whole) {
        return describe(
                whole, new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(whole.status())));
    }

    private HttpResponse describe(Reply.Whole whole, HttpResponse response) {
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, whole.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, whole.body().length);
        whole.headers().forEach(response.headers()::set);
        InfluxEndpoints.explainRefusal(form.uri(), whole, response.headers());
        return withConnectionHeader(response);
    }

    HttpResponse streamHead(CharSequence contentType) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        if (!form.readsChunks()) {
            closeAfterwards();
        } else {
            HttpUtil.setTransferEncodingChunked(head, true);
        }
        return withConnectionHeader(head);
    }

    @Nullable
    CharSequence connectionHeader() {
        return keepsConnection ? form.whileOpen() : HttpHeaderValues.CLOSE;
    }

    private HttpResponse withConnectionHeader(HttpResponse response) {
        CharSequence value = connectionHeader();
        if (value != null) {
            response.headers().set(HttpHeaderNames.CONNECTION, value);
        }
        return response;
    }
}
