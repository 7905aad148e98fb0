package dev.millrace.server.http;

import dev.millrace.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Netty's decoder, made to wait. It decodes nothing that its connection is not ready for, and meanwhile the socket is not read. A head that
 * repeats an earlier one is passed on as a {@link HeadPattern.Match}, undecoded.
 */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int CONTENT_PIECE_BYTES = 1 << 20;
    private static final FastThreadLocal<byte[]> HEAD_BYTES = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[HeadPattern.LONGEST_HEAD_BYTES];
        }
    };

    private final BooleanSupplier isWanted;
    private final HeaderCount headers;
    private @Nullable ChannelHandlerContext context;
    private boolean holding;
    private boolean holdsEndOfInput;
    private boolean isBetweenRequests = true;
    private @Nullable HeadPattern ofLatestHead;
    private @Nullable HeadPattern expected;

    /** What is still to come of the body of a head that matched. */
    private long matchedBodyBytes;

    RequestDecoder(BooleanSupplier isWanted) {
        this(isWanted, new HeaderCount());
    }

    private RequestDecoder(BooleanSupplier isWanted, HeaderCount headers) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
                .setMaxChunkSize(CONTENT_PIECE_BYTES)
                .setHeadersFactory(headers.counting(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(headers.counting(DefaultHttpHeadersFactory.trailersFactory())));
        this.isWanted = isWanted;
        this.headers = headers;
    }

    /** Whether bytes wait for {@link #resume}. */
    boolean isHolding() {
        return holding;
    }

    boolean isIdle() {
        return !holding && isBetweenRequests && !internalBuffer().isReadable();
    }

    long heldBytes() {
        return holding ? internalBuffer().capacity() : 0;
    }

    /** Asks for heads like the one just decoded to be matched, in place of any earlier kind. Returns false if they cannot be. */
    boolean expectMoreLike(HttpRequest latest) {
        boolean isPlain = ofLatestHead != null && ofLatestHead.agreesWith(latest.headers());
        expected = isPlain ? ofLatestHead : expected;
        return isPlain;
    }

    void decodeEveryHead() {
        expected = null;
    }

    /** Never from inside a read. */
    void resume() {
        ChannelHandlerContext own = Objects.requireNonNull(context);
        if (!holding || own.isRemoved()) {
            return;
        }
        holding = false;
        try {
            channelRead(own, Unpooled.EMPTY_BUFFER);
            channelReadComplete(own);
            if (holdsEndOfInput) {
                userEventTriggered(own, ChannelInputShutdownEvent.INSTANCE);
            }
        } catch (Exception failure) {
            own.fireExceptionCaught(failure);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    /** Netty would ask for more bytes, as these gave no message. */
    @Override
    public void channelReadComplete(ChannelHandlerContext own) throws Exception {
        if (holding || !Sockets.mayRead(own.channel())) {
            own.fireChannelReadComplete();
        } else {
            super.channelReadComplete(own);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext own, Object event) throws Exception {
        if (event instanceof ChannelInputShutdownEvent) {
            holdsEndOfInput = holding;
            if (holding) {
                return;
            }
        }
        super.userEventTriggered(own, event);
    }

    @Override
    protected void decode(ChannelHandlerContext own, ByteBuf in, List<Object> out) throws Exception {
        holding = holding || !isWanted.getAsBoolean();
        if (holding) {
            return;
        }
        if (matchedBodyBytes > 0 || (isBetweenRequests && tryMatch(in, out))) {
            passMatchedBody(in, out);
        } else {
            super.decode(own, in, out);
            isBetweenRequests = !out.isEmpty() && out.get(out.size() - 1) instanceof LastHttpContent;
        }
    }

    private boolean tryMatch(ByteBuf in, List<Object> out) {
        byte[] head = HEAD_BYTES.get();
        int length = Math.min(in.readableBytes(), head.length);
        in.getBytes(in.readerIndex(), head, 0, length);
        HeadPattern.Match match = expected == null ? null : expected.match(head, length);
        if (match == null) {
            ofLatestHead = HeadPattern.of(head, length);
            return false;
        }
        in.skipBytes(match.headBytes());
        matchedBodyBytes = match.bodyBytes();
        out.add(match);
        return true;
    }

    private void passMatchedBody(ByteBuf in, List<Object> out) {
        ByteBuf part = in.readRetainedSlice((int) Math.min(in.readableBytes(), matchedBodyBytes));
        matchedBodyBytes -= part.readableBytes();
        out.add(
                matchedBodyBytes > 0
                        ? new DefaultHttpContent(part)
                        : new DefaultLastHttpContent(part, EmptyHttpHeaders.INSTANCE));
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        headers.count = 0;
        return super.createMessage(initialLine);
    }

    /** A header of four bytes takes over a hundred once it is decoded. */
    private static final class HeaderCount {
        int count;

        HttpHeadersFactory counting(DefaultHttpHeadersFactory usual) {
            return usual.withNameValidator(name -> {
                usual.getNameValidator().validateName(name);
                if (++count > HttpLimits.HEADERS) {
                    throw new TooLongHttpHeaderException("it has over " + HttpLimits.HEADERS + " headers");
                }
            });
        }
    }
}
