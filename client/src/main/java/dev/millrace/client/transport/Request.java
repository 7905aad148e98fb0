package dev.millrace.client.transport;

import dev.millrace.records.Condition;
import dev.millrace.records.Consent;
import dev.millrace.records.Hindsight;
import dev.millrace.records.Pipelining;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.WindowFrames;
import dev.millrace.records.text.RecordFormat;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request. It is a GET if it has no content type.
 *
 * @param through what it states of its sender's progress
 */
public record Request(
        String path,
        @Nullable String contentType,
        Bytes body,
        @Nullable ProducerNumber number,
        @Nullable SentThrough through,
        Habits habits) {
    /**
     * What a node is told of its sender.
     *
     * @param follows it will go to the node that the reply names
     * @param waits it would send the request again after a 429
     * @param isStriped see {@link Stripes}
     * @param witness see {@link Witness}
     * @param cluster the one that gave the witness
     * @param ageMs how long the request has waited, or 0 if that is not told
     */
    record Habits(
            boolean follows,
            boolean waits,
            boolean isStriped,
            long witness,
            @Nullable String cluster,
            long ageMs) {
        static final Habits NONE = new Habits(false, false, false, Witness.NONE, null, 0);
    }

    public static final String SUBSCRIBE_PATH = "/v1/subscribe";

    public static Request get(String path) {
        return new Request(path, null, Bytes.EMPTY, null, null, Habits.NONE);
    }

    public static Request post(String path, String contentType, Bytes body) {
        return new Request(path, contentType, body, null, null, Habits.NONE);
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
        return new Request(path, contentType, body, producerNumber, through, habits);
    }

    /** Only for a numbered request. */
    Request after(Request earlier) {
        ProducerNumber own = Objects.requireNonNull(number);
        Condition after =
                new Condition.After(Objects.requireNonNull(earlier.number).sequence(), null, null);
        return numbered(new ProducerNumber(own.producerId(), own.sequence(), after));
    }

    public Request stating(@Nullable SentThrough progress) {
        return new Request(path, contentType, body, number, progress, habits);
    }

    Request by(Habits sender) {
        return new Request(path, contentType, body, number, through, sender);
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
            headers.add("Producer-Id", number.producerId());
            if (!number.bringsNoRows()) {
                headers.add("Producer-Seq", Long.toString(number.sequence()));
            }
            number.after().ifPresent(after -> headers.add(Condition.After.HEADER, Long.toString(after)));
        }
        if (through != null) {
            headers.add(SentThrough.HEADER, through.text());
        }
        if (Consent.isGivenAt(path)) {
            headers.add(Consent.SENT_AT, Long.toString(node.timeMs()));
        }
        if (path.startsWith(SUBSCRIBE_PATH)) {
            headers.add(HttpHeaderNames.ACCEPT, WindowFrames.MEDIA_TYPE + ", " + RecordFormat.NDJSON.mediaType());
        }
        if (!node.runsPipelines()) {
            headers.add(HttpHeaderNames.CONNECTION, Pipelining.TOKEN);
        }
        if (habits.waits()) {
            headers.add("Prefer", "wait=1");
        }
        if (habits.follows()) {
            headers.add("Follows-Next-Node", "true");
        }
        if (habits.isStriped()) {
            headers.add(Pipelining.STRIPED, "true");
        }
        if (habits.witness() != Witness.NONE) {
            headers.add(Hindsight.WITNESS, Long.toString(habits.witness()));
            if (habits.cluster() != null) {
                headers.add(Hindsight.CLUSTER, habits.cluster());
            }
        }
        if (habits.ageMs() > 0) {
            headers.add(Hindsight.AGE, Long.toString(habits.ageMs()));
        }
        return http;
    }
}
