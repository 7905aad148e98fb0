package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
    private static final int CROWD = 40;

    private final EventLoopGroup threads = Sockets.newSpacedLoops("test", 1);

    @AfterEach
    void stop() {
        threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aCrowdIsAcceptedInOnePoll() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Channel listener = Sockets.listen(new InetSocketAddress(host, 0), threads, accepted -> {});
        CompletableFuture<Integer> inFirstPoll = new CompletableFuture<>();
        listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            private int accepted;

            @Override
            public void channelRead(ChannelHandlerContext context, Object connection) {
                accepted++;
                context.fireChannelRead(connection);
            }

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                inFirstPoll.complete(accepted);
            }
        });
        for (int client = 0; client < CROWD; client++) {
            new Socket(host, ((InetSocketAddress) listener.localAddress()).getPort()).close();
        }
        Sockets.startAccepting(listener);
        assertThat(inFirstPoll.join()).isEqualTo(CROWD);
    }
}
