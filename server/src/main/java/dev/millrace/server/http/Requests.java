package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a request. Each method refuses a bad one with a message that names it. */
final class Requests {
    static final AsciiString PRODUCER_ID = AsciiString.cached("Producer-Id");
    static final AsciiString PRODUCER_SEQ = AsciiString.cached("Producer-Seq");

    private Requests() {}

    static MillraceException bad(String message) {
        return new MillraceException(ErrorCode.BAD_REQUEST, message);
    }

    static @Nullable ProducerNumber producerNumber(HttpHeaders headers) {
        String id = headers.get(PRODUCER_ID);
        String sequence = headers.get(PRODUCER_SEQ);
        if (id == null && sequence == null) {
            return null;
        }
        if (id == null || id.isEmpty() || sequence == null) {
            throw bad("the headers Producer-Id and Producer-Seq must be sent together");
        }
        return new ProducerNumber(checkedId(id), count("Producer-Seq", sequence));
    }

    static String checkedId(String id) {
        if (id.length() > Limits.NAME_CHARS) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED, "Producer-Id is over the limit of " + Limits.NAME_CHARS + " bytes");
        }
        return id;
    }

    static RecordFormat recordFormat(HttpHeaders headers) {
        RecordFormat format = RecordFormat.ofMediaType(headers.get(HttpHeaderNames.CONTENT_TYPE, ""));
        if (format == null) {
            throw bad("Content-Type must be one of "
                    + Arrays.stream(RecordFormat.values())
                            .map(RecordFormat::mediaType)
                            .collect(Collectors.joining(", ")));
        }
        return format;
    }

    /** One part of a path, without its percent escapes. */
    static String pathPart(String raw) {
        try {
            return new QueryStringDecoder(raw).path();
        } catch (IllegalArgumentException e) {
            throw bad("the path has a broken percent escape in '" + raw + "'");
        }
    }

    /** The URL's parameters, each of which must be one of {@code names}, given once, and a count. */
    static Map<String, Long> counts(QueryStringDecoder url, List<String> names) {
        Map<String, Long> counts = new HashMap<>();
        parametersOf(url).forEach((name, values) -> {
            if (!names.contains(name) || values.size() > 1) {
                throw bad("unexpected parameter '" + name + "': give each of " + names + " at most once");
            }
            counts.put(name, count(name, values.get(0)));
        });
        return counts;
    }

    /** Every value of the only parameter that the URL may have. */
    static List<String> values(QueryStringDecoder url, String name) {
        Map<String, List<String>> parameters = parametersOf(url);
        for (String given : parameters.keySet()) {
            if (!given.equals(name)) {
                throw bad("unexpected parameter '" + given + "': the only one is '" + name + "'");
            }
        }
        return parameters.getOrDefault(name, List.of());
    }

    /** The first value of a parameter, or the empty text. Other parameters are allowed. */
    static String value(QueryStringDecoder url, String name) {
        return parametersOf(url).getOrDefault(name, List.of("")).get(0);
    }

    private static Map<String, List<String>> parametersOf(QueryStringDecoder url) {
        try {
            return url.parameters();
        } catch (IllegalArgumentException e) {
            throw bad("the URL's parameters have a broken percent escape");
        }
    }

    static String utf8(Bytes body) {
        ByteBuffer in = body.asBuffer();
        CharBuffer text = CharBuffer.allocate(body.length());
        CoderResult result = StandardCharsets.UTF_8.newDecoder().decode(in, text, true);
        text.flip();
        if (result.isError()) {
            long line = 1 + text.chars().filter(character -> character == '\n').count();
            throw bad("line " + line + ": the body is not valid UTF-8");
        }
        return text.toString();
    }

    static long count(String name, String text) {
        try {
            long count = Long.parseLong(text);
            if (count >= 0) {
                return count;
            }
        } catch (NumberFormatException e) {
            // Refused below, in the same words as a negative number.
        }
        throw bad(name + " must be a whole number from 0, not '" + text + "'");
    }
}
