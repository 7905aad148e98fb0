package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Gathers one request's body within its limit and the node's budget. Its methods throw {@link MillraceException}. */
final class Body {
    /** A declared length is believed only once this much has come. Until then it earns no larger array. */
    private static final int TRUSTED_BYTES = 256 << 10;

    private static final int INFLATE_STEP_BYTES = 64 << 10;

    private final BodyBudget budget;
    private final int limit;
    private final boolean gzipped;
    private final boolean wanted;
    private long ignoredBytes;
    private long declaredLength;
    private byte[] array = Bytes.EMPTY.array();
    private int size;

    /** A length of 0 may stand for an unknown one. */
    Body(long declaredLength, boolean gzipped, Call call, BodyBudget budget) {
        this.budget = budget;
        this.declaredLength = declaredLength;
        this.gzipped = gzipped;
        limit = call.maxBodyBytes();
        wanted = call.wantsBody();
        checkLimit(declaredLength, limit);
    }

    static Body of(HttpRequest request, Call call, BodyBudget budget) {
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        boolean gzipped = encoding.equalsIgnoreCase("gzip");
        if (!gzipped && !encoding.equalsIgnoreCase("identity")) {
            throw Requests.bad("Content-Encoding must be gzip or absent, not '" + encoding + "'");
        }
        return new Body(HttpUtil.getContentLength(request, 0L), gzipped, call, budget);
    }

    void append(ByteBuf part) {
        int count = part.readableBytes();
        if (!wanted) {
            ignoredBytes += count;
            checkLimit(ignoredBytes, limit);
            return;
        }
        makeRoom(count);
        part.readBytes(array, size, count);
        size += count;
    }

    Bytes finish() {
        if (gzipped && wanted) {
            inflate();
        }
        return new Bytes(array, 0, size);
    }

    /** Gives the memory back to the budget. Calling it again does nothing. */
    void release() {
        budget.release(array.length);
        array = Bytes.EMPTY.array();
        size = 0;
    }

    /** Netty's decompressor takes a cut-off stream for a whole one, and the JDK's drops a damaged later member. */
    private void inflate() {
        InputStream packed = new ByteArrayInputStream(array, 0, size);
        release();
        declaredLength = 0;
        byte[] step = new byte[INFLATE_STEP_BYTES];
        try (InputStream in = GzipCompressorInputStream.builder()
                .setInputStream(packed)
                .setDecompressConcatenated(true)
                .get()) {
            for (int count = in.read(step); count >= 0; count = in.read(step)) {
                append(Unpooled.wrappedBuffer(step, 0, count));
            }
        } catch (IOException e) {
            throw Requests.bad("the body is not whole, valid gzip data");
        }
    }

    private void makeRoom(int count) {
        long needed = (long) size + count;
        if (needed <= array.length) {
            return;
        }
        checkLimit(needed, limit);
        long planned = declaredLength == 0
                ? Math.min(2L * array.length, limit)
                : needed > TRUSTED_BYTES ? declaredLength : Math.min(declaredLength, TRUSTED_BYTES);
        int capacity = (int) Math.max(needed, planned);
        budget.grow(array.length, capacity);
        array = Arrays.copyOf(array, capacity);
    }

    private static void checkLimit(long length, int limit) {
        if (length > limit) {
            String amount = limit >= 1 << 20 ? (limit >> 20) + " MiB" : limit + " bytes";
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED, "the body is over this endpoint's limit of " + amount);
        }
    }
}
