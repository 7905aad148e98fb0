package dev.millrace.server.http;

import dev.millrace.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Netty's decoder, made to wait. It decodes nothing that its connection is not ready for, and meanwhile the socket is not read. */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int CONTENT_PIECE_BYTES = 1 << 20;

    private final BooleanSupplier isWanted;
    private final HeaderCount headers;
    private @Nullable ChannelHandlerContext context;
    private boolean holding;
    private boolean holdsEndOfInput;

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

    long heldBytes() {
        return holding ? internalBuffer().capacity() : 0;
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
        if (!holding) {
            super.decode(own, in, out);
        }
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
