package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TurnstileTest {
    private final EventLoopGroup loops = Sockets.newLoops("test", 1);
    private final BlockingQueue<Integer> readSizes = new LinkedBlockingQueue<>();
    private volatile boolean isStranger = true;

    @AfterEach
    void stop() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aStrangerIsReadALittleAtATimeAndNothingIsLost() throws Exception {
        Channel listener =
                Sockets.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), loops, this::accept);
        Sockets.startAccepting(listener);
        try (Socket client = new Socket()) {
            client.connect(listener.localAddress());
            assertThat(largestRead(client)).isLessThanOrEqualTo(HttpLimits.STRANGERS_READ_BYTES);
            isStranger = false;
            assertThat(largestRead(client)).isGreaterThan(HttpLimits.STRANGERS_READ_BYTES);
        }
    }

    private int largestRead(Socket client) throws Exception {
        client.getOutputStream().write(new byte[4 << 20]);
        int largest = 0;
        for (int left = 4 << 20; left > 0; ) {
            int size = readSizes.take();
            largest = Math.max(largest, size);
            left -= size;
        }
        return largest;
    }

    private void accept(Channel channel) {
        Sockets.limitReadsWhile(() -> isStranger, HttpLimits.STRANGERS_READ_BYTES, channel);
        channel.pipeline().addLast(new Turnstile(() -> isStranger), new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                readSizes.add(bytes.readableBytes());
            }
        });
    }
}
