package dev.millrace.server.http;

import dev.millrace.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.charset.StandardCharsets;

/** Starts TLS on a connection's first byte. A client that speaks plain HTTP is told so in words that it can read. */
final class TlsOnly extends ChannelInboundHandlerAdapter {
    private static final int HANDSHAKE_RECORD = 22;

    private final Tls tls;
    private boolean refused;

    TlsOnly(Tls tls) {
        this.tls = tls;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The channel is closed either way.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!refused && bytes.getByte(bytes.readerIndex()) == HANDSHAKE_RECORD) {
            context.pipeline().remove(this);
            tls.acceptClient(context.channel());
            context.pipeline().fireChannelRead(bytes);
            return;
        }
        bytes.release();
        if (!refused) {
            refused = true;
            byte[] body = Reply.error(Requests.bad("this node speaks TLS; use https://"))
                    .body();
            String head = "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nConnection: close\r\n"
                    + "Content-Length: " + body.length + "\r\n\r\n";
            context.writeAndFlush(Unpooled.wrappedBuffer(head.getBytes(StandardCharsets.US_ASCII), body))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }
}
