package dev.millrace.server.http;

import dev.millrace.records.Pipelining;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/**
 * All that a reply needs to know of its request's head, which is far larger.
 *
 * @param whileOpen the {@code Connection} header of a reply after which the connection stays open
 */
record ReplyForm(
        String uri,
        boolean wantsBody,
        boolean readsChunks,
        boolean keepsConnection,
        @Nullable CharSequence whileOpen) {
    static ReplyForm of(HttpRequest head) {
        boolean asksToPipeline = head.headers().containsValue(HttpHeaderNames.CONNECTION, Pipelining.TOKEN, true);
        return new ReplyForm(
                head.uri(),
                !head.method().equals(HttpMethod.HEAD),
                !head.protocolVersion().equals(HttpVersion.HTTP_1_0),
                HttpUtil.isKeepAlive(head),
                !head.protocolVersion().isKeepAliveDefault()
                        ? HttpHeaderValues.KEEP_ALIVE
                        : asksToPipeline ? Pipelining.TOKEN : null);
    }
}
