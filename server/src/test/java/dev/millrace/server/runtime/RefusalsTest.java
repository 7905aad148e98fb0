package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RefusalsTest {
    @Test
    void aClosedPortIsKnownInAnyLanguage() throws Exception {
        EventLoopGroup loops = Sockets.newLoops("dialer", 1);
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Throwable failure = Sockets.dialer(loops.next(), 30_000)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(notListening.getLocalSocketAddress())
                    .await()
                    .cause();
            String translated = failure.getMessage().replace("Connection refused", "Verbindungsaufbau abgelehnt");

            assertThat(Refusals.isRefusal(failure)).isTrue();
            assertThat(Refusals.isRefusal(new ConnectException(translated))).isTrue();
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void noOtherFailureIsOneWhateverTheHostIsCalled() {
        assertThat(Refusals.isRefusal(new ConnectTimeoutException("connection timed out: refused-1/127.0.0.1:1")))
                .isFalse();
        assertThat(Refusals.isRefusal(new NoRouteToHostException())).isFalse();
        assertThat(Refusals.isRefusal(null)).isFalse();
    }
}
