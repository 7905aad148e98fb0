package dev.millrace.client.transport;

import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** An HTTP request. It is a GET if it has no content type. */
public record Request(
        String path,
        @Nullable String contentType,
        Bytes body,
        @Nullable ProducerNumber number) {
    public static Request get(String path) {
        return new Request(path, null, Bytes.EMPTY, null);
    }

    public static Request post(String path, String contentType, Bytes body) {
        return new Request(path, contentType, body, null);
    }

    public static String streamPath(String stream) {
        return "/v1/streams/" + pathPart(stream);
    }

    public static String tablePath(String table) {
        return "/v1/tables/" + pathPart(table);
    }

    public static String pathPart(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Whether it is safe to send any number of times. */
    boolean isRepeatable() {
        return contentType == null || number != null;
    }

    Request numbered(ProducerNumber producerNumber) {
        return new Request(path, contentType, body, producerNumber);
    }

    FullHttpRequest toHttp(Node node) {
        FullHttpRequest http = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                contentType == null ? HttpMethod.GET : HttpMethod.POST,
                path,
                Unpooled.wrappedBuffer(body.array(), body.offset(), body.length()));
        HttpHeaders headers =
                http.headers().add(HttpHeaderNames.HOST, node.url().getRawAuthority());
        if (contentType != null) {
            headers.add(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length());
        }
        String authorization = node.security().authorization();
        if (authorization != null) {
            headers.add(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        if (number != null) {
            headers.add("Producer-Id", number.producerId()).add("Producer-Seq", Long.toString(number.sequence()));
        }
        return http;
    }
}
