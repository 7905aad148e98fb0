package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Network;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Pools;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.security.Tls;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's {@link Network}: a listener on the port after its HTTP port, and up to three links to each peer in use. */
public final class PeerNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
    private static final long SWEEP_GAP_MS = 30_000;

    /** The rest of the memory for frames is kept for the others. */
    private static final double BULK_PORTION = 0.75;

    private final NettyLoop loop;
    private final NettyLoop bulkLoop;
    private final @Nullable Tls tls;
    private final Links urgent;
    private final Links ordinary;
    private final Links bulk;

    /** By the last attempt of the links on the loop. */
    private final Set<Address> refusing = new HashSet<>();

    private final Set<String> olderPeers = new HashSet<>();
    private final Inbound.Host host;
    private final Channel listener;
    private final Set<Inbound> inbound = ConcurrentHashMap.newKeySet();
    private BiConsumer<String, Bytes> receiver = (from, frame) -> {};
    private BiConsumer<String, Bytes> strayReceiver = (from, frame) -> {};
    private int lowestLevel;
    private Consumer<String> onOutdated = from -> {};
    private volatile boolean warnedLately;

    /** Binds the port, so it must not be called on the loop. Bulk frames are copied and checked on {@code bulkLoop}. */
    public PeerNetwork(Address self, NettyLoop loop, NettyLoop bulkLoop, MemoryAccount memory, @Nullable Tls tls) {
        this.tls = tls;
        this.loop = loop;
        this.bulkLoop = bulkLoop;
        MemoryAccount.Share frames = memory.share(MemoryUse.FRAMES);
        Executor names = Pools.newPool("names", 4, loop::fail);
        urgent = new Links(loop, () -> Wire.greeting(self), new SendBudget(frames, 1), names, tls, this::noteDialled);
        ordinary = new Links(loop, () -> Wire.greeting(self), new SendBudget(frames, 1), names, tls, this::noteDialled);
        bulk = new Links(
                bulkLoop,
                () -> Wire.greeting(self, Wire.BULK_MAGIC),
                new SendBudget(frames, BULK_PORTION),
                names,
                tls,
                (peer, refused) -> {});
        host = new Inbound.Host(
                self.toString(),
                loop,
                bulkLoop,
                frames,
                level -> (from, frame) -> receive(from, level, frame),
                (from, frame) -> strayReceiver.accept(from, frame),
                this::warn);
        listener = Sockets.listen(self.peerSocket(), loop.thread(), this::accept);
    }

    @Override
    public void listen(BiConsumer<String, Bytes> newReceiver) {
        receiver = newReceiver;
        loop.every(SWEEP_GAP_MS, this::sweep);
        Sockets.startAccepting(listener);
    }

    @Override
    public void listenForStrays(BiConsumer<String, Bytes> newReceiver) {
        strayReceiver = newReceiver;
    }

    @Override
    public void requireLevel(int level, Consumer<String> onDropped) {
        lowestLevel = level;
        onOutdated = onDropped;
    }

    @Override
    public boolean knowsOlderBuild() {
        return !olderPeers.isEmpty();
    }

    @Override
    public void send(String to, Bytes frame, Traffic traffic) {
        check(frame);
        switch (traffic) {
            case URGENT -> urgent.send(to, frame, true);
            case ORDINARY -> ordinary.send(to, frame, false);
            case BULK -> bulkLoop.execute(() -> bulk.send(to, frame, false));
        }
    }

    @Override
    public boolean isRefusedBy(String peer) {
        return refusing.contains(Address.parse(peer));
    }

    /** Closes connections that have fallen out of use. */
    void sweep() {
        urgent.closeIdle();
        ordinary.closeIdle();
        bulkLoop.execute(bulk::closeIdle);
        inbound.forEach(Inbound::closeIfSilent);
        warnedLately = false;
    }

    private void receive(String from, int level, Bytes frame) {
        if (level < Build.THIS.level()) {
            olderPeers.add(from);
        } else if (!olderPeers.isEmpty()) {
            olderPeers.remove(from);
        }
        if (level < lowestLevel) {
            onOutdated.accept(from);
        } else {
            receiver.accept(from, frame);
        }
    }

    private void noteDialled(Address peer, boolean refused) {
        if (refused) {
            refusing.add(peer);
        } else {
            refusing.remove(peer);
        }
    }

    private void check(Bytes frame) {
        Invariants.check(loop.thread().inEventLoop(), "frames are sent from the loop");
        Invariants.check(frame.length() <= MAX_FRAME_BYTES, "a frame is within the limit");
    }

    private void accept(Channel channel) {
        Inbound connection = new Inbound(host, channel);
        inbound.add(connection);
        var unused = channel.closeFuture().addListener(closed -> inbound.remove(connection));
        channel.pipeline().addLast(connection);
        if (tls != null) {
            tls.acceptPeer(channel);
        }
    }

    private void warn(Channel channel, Throwable cause) {
        if (!warnedLately) {
            warnedLately = true;
            LOG.warn("Closed a connection from {}: {}", channel.remoteAddress(), cause.getMessage());
        }
    }
}
