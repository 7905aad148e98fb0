package dev.millrace.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;

/**
 * Hands a connection to the PostgreSQL protocol if its first byte is zero, as the high byte of a length is. Neither HTTP nor
 * TLS can begin so. Either way this leaves the pipeline, so nothing in a later request can switch it.
 */
final class ProtocolSwitch extends ChannelInboundHandlerAdapter {
    private final Runnable speakPostgres;

    ProtocolSwitch(Runnable speakPostgres) {
        this.speakPostgres = speakPostgres;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        ChannelPipeline pipeline = context.pipeline();
        pipeline.remove(this);
        if (bytes.getByte(bytes.readerIndex()) == 0) {
            while (pipeline.last() != null && !(pipeline.last() instanceof Turnstile)) {
                pipeline.removeLast();
            }
            speakPostgres.run();
        }
        pipeline.fireChannelRead(bytes);
    }
}
