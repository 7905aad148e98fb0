package dev.millrace.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.runtime.StartFailure;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerNetworkTest {
    private final List<Peer> peers = new ArrayList<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    private record Arrival(String from, Bytes frame) {}

    private final class Peer {
        final EventLoopGroup threads = Sockets.newLoops("peer", 2);
        final NettyLoop loop = new NettyLoop(threads.next(), failures::add);
        final NettyLoop bulkLoop = new NettyLoop(threads.next(), failures::add);
        final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        final Address address;
        final PeerNetwork network;

        Peer(Address address) {
            this.address = address;
            peers.add(this);
            network = new PeerNetwork(address, loop, bulkLoop, new MemoryAccount(512 << 20), null);
            loop.execute(() -> network.listen((from, frame) -> arrivals.add(new Arrival(from, frame))));
        }

        void send(Address to, Bytes frame) {
            loop.execute(() -> network.send(to.toString(), frame, Traffic.ORDINARY));
        }

        void sendUntilHeard(Peer to) throws InterruptedException {
            do {
                send(to.address, frame(1, 10));
            } while (to.arrivals.poll(20, TimeUnit.MILLISECONDS) == null);
        }

        void stop() {
            threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @AfterEach
    void stopAll() {
        peers.forEach(Peer::stop);
        assertThat(failures).isEmpty();
    }

    @Test
    void carriesSmallFramesInOrderAndOneLargerThanTheQueue() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Peer receiver = new Peer(new Address("localhost", FreePorts.address().port()));
        List<Bytes> frames = IntStream.rangeClosed(0, 2000)
                .mapToObj(seed -> frame(seed, seed == 2000 ? 40 << 20 : seed))
                .toList();
        frames.forEach(frame -> sender.send(receiver.address, frame));
        for (Bytes frame : frames) {
            assertThat(receiver.arrivals.take()).isEqualTo(new Arrival(sender.address.toString(), frame));
        }
    }

    @Test
    void bulkFramesKeepTheirOrderAndHoldUpNoOthers() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Peer receiver = new Peer(FreePorts.address());
        List<Bytes> frames = IntStream.range(0, 60)
                .mapToObj(seed -> frame(seed, seed % 6 == 5 ? 500_000 : seed))
                .toList();
        CompletableFuture<Void> resume = new CompletableFuture<>();
        sender.bulkLoop.execute(resume::join);
        frames.forEach(frame ->
                sender.loop.execute(() -> sender.network.send(receiver.address.toString(), frame, Traffic.BULK)));

        sender.send(receiver.address, frame(99, 10));

        assertThat(receiver.arrivals.take().frame()).isEqualTo(frame(99, 10));
        resume.complete(null);
        for (Bytes frame : frames) {
            assertThat(receiver.arrivals.take().frame()).isEqualTo(frame);
        }
    }

    @Test
    void reachesAPeerThatStartsLateAndThenRestarts() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Address address = FreePorts.address();
        sender.send(address, frame(0, 10));
        for (int life = 0; life < 3; life++) {
            Peer receiver = new Peer(address);
            sender.sendUntilHeard(receiver);
            receiver.stop();
        }
    }

    @Test
    void dropsWhatAPausedPeerCannotTakeAndThenCarriesOn() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Peer receiver = new Peer(FreePorts.address());
        sender.sendUntilHeard(receiver);
        CompletableFuture<Void> resume = new CompletableFuture<>();
        receiver.loop.execute(resume::join);
        Bytes megabyte = frame(3, 1 << 20);
        IntStream.range(0, 2000).forEach(count -> sender.send(receiver.address, megabyte));
        sender.loop.execute(() -> resume.complete(null));

        Bytes last = frame(4, 5);
        int arrived = 0;
        for (Arrival next = null;
                next == null || !next.frame().equals(last);
                next = receiver.arrivals.poll(20, TimeUnit.MILLISECONDS)) {
            sender.send(receiver.address, last);
            arrived += next == null ? 0 : 1;
        }
        assertThat(arrived).isLessThan(200);
    }

    @Test
    void anUrgentFramePassesOrdinaryOnesThatAreStuck() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Address address = FreePorts.address();
        try (ServerSocket listener = new ServerSocket(address.port() + 1, 1, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(30_000);
            sender.send(address, frame(1, 16 << 20));
            try (Socket unread = listener.accept()) {
                sender.loop.execute(() -> sender.network.send(address.toString(), frame(2, 10), Traffic.URGENT));
                try (Socket link = listener.accept()) {
                    link.getInputStream()
                            .skipNBytes(Wire.greeting(sender.address).readableBytes()
                                    + Wire.addressee(address).readableBytes()
                                    + Wire.HEADER_BYTES);
                    assertThat(Bytes.of(link.getInputStream().readNBytes(10))).isEqualTo(frame(2, 10));
                    assertThat(link.getPort()).isNotEqualTo(unread.getPort());
                }
            }
        }
    }

    @Test
    void aLinkThatWasMeantForAnotherNodeGivesOnlyStraysAndIsClosed() throws Exception {
        Peer receiver = new Peer(FreePorts.address());
        BlockingQueue<Bytes> strays = new LinkedBlockingQueue<>();
        CompletableFuture.runAsync(
                        () -> receiver.network.listenForStrays((from, frame) -> strays.add(frame)), receiver.loop)
                .join();
        ByteBuf sent = Wire.greeting(new Address("a", 7400)).writeBytes(Wire.addressee(new Address("b", 7400)));
        Wire.writeHeader(frame(1, 10), sent);
        sent.writeBytes(frame(1, 10).array());
        try (Socket link = new Socket(InetAddress.getLoopbackAddress(), receiver.address.port() + 1)) {
            sent.readBytes(link.getOutputStream(), sent.readableBytes());
            assertThat(strays.take()).isEqualTo(frame(1, 10));
            assertThat(link.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(receiver.arrivals).isEmpty();
    }

    @Test
    void aBuildThatLacksTheClustersLevelIsNotHeard() throws Exception {
        Peer receiver = new Peer(FreePorts.address());
        BlockingQueue<String> dropped = new LinkedBlockingQueue<>();
        CompletableFuture.runAsync(() -> receiver.network.requireLevel(Build.THIS.level(), dropped::add), receiver.loop)
                .join();
        ByteBuf sent = Wire.greeting(new Address("a", 7400)).setShort(Integer.BYTES, Build.THIS.level() - 1);
        Wire.writeHeader(frame(1, 10), sent);
        sent.writeBytes(frame(1, 10).array());
        try (Socket link = new Socket(InetAddress.getLoopbackAddress(), receiver.address.port() + 1)) {
            sent.readBytes(link.getOutputStream(), sent.readableBytes());
            assertThat(dropped.take()).isEqualTo("a:7400");
        }
        assertThat(receiver.arrivals).isEmpty();
        new Peer(FreePorts.address()).sendUntilHeard(receiver);
    }

    @Test
    void anOlderBuildIsKnownUntilItsNodeIsHeardWithThisOne() throws Exception {
        Peer receiver = new Peer(FreePorts.address());
        assertThat(knowsOlderBuildAfter("a", Build.THIS.level(), receiver)).isFalse();
        assertThat(knowsOlderBuildAfter("b", Build.THIS.level() - 1, receiver)).isTrue();
        assertThat(knowsOlderBuildAfter("a", Build.THIS.level(), receiver)).isTrue();
        assertThat(knowsOlderBuildAfter("b", Build.THIS.level(), receiver)).isFalse();
    }

    private static boolean knowsOlderBuildAfter(String host, int level, Peer receiver) throws Exception {
        ByteBuf sent = Wire.greeting(new Address(host, 7400)).setShort(Integer.BYTES, level);
        Wire.writeHeader(frame(1, 10), sent);
        sent.writeBytes(frame(1, 10).array());
        try (Socket link = new Socket(InetAddress.getLoopbackAddress(), receiver.address.port() + 1)) {
            sent.readBytes(link.getOutputStream(), sent.readableBytes());
            assertThat(receiver.arrivals.take().from()).isEqualTo(host + ":7400");
        }
        return CompletableFuture.supplyAsync(receiver.network::knowsOlderBuild, receiver.loop)
                .join();
    }

    @Test
    void closesAnIdleLink() throws Exception {
        Peer sender = new Peer(FreePorts.address());
        Address address = FreePorts.address();
        try (ServerSocket listener = new ServerSocket(address.port() + 1, 1, InetAddress.getLoopbackAddress())) {
            sender.send(address, frame(5, 10));
            try (Socket link = listener.accept()) {
                link.getInputStream()
                        .skipNBytes(Wire.greeting(sender.address).readableBytes()
                                + Wire.addressee(address).readableBytes()
                                + Wire.HEADER_BYTES
                                + 10);
                sender.loop.execute(sender.network::sweep);
                sender.loop.execute(sender.network::sweep);
                assertThat(link.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void hangsUpOnAStrangerAndKeepsServing() throws Exception {
        Peer receiver = new Peer(FreePorts.address());
        try (Socket stranger = new Socket(InetAddress.getLoopbackAddress(), receiver.address.port() + 1)) {
            stranger.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(stranger.getInputStream().read()).isEqualTo(-1);
        }
        new Peer(FreePorts.address()).sendUntilHeard(receiver);
    }

    @Test
    void namesAPortThatIsInUse() throws IOException {
        Address address = new Peer(FreePorts.address()).address;
        assertThatThrownBy(() -> new Peer(address))
                .isInstanceOf(StartFailure.class)
                .hasMessageStartingWith("cannot listen on 127.0.0.1:" + (address.port() + 1));
    }

    private static Bytes frame(int seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return Bytes.of(bytes);
    }
}
