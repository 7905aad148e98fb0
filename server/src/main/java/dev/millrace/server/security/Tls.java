package dev.millrace.server.security;

import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.StartFailure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Set;
import javax.net.ssl.SSLException;

/** A node's TLS. Clients check its certificate. Nodes also show theirs, and each checks the other's. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
public final class Tls {
    /** The name of the one handler that comes before a client's TLS. */
    public static final String BEFORE = "before-tls";

    /** Past this many unfinished handshakes on the nodes' port, the oldest is ended. */
    private static final int MOST_HANDSHAKES = 1024;

    private final Instant expiresAt;
    private final SslContext forClients;
    private final SslContext fromPeers;
    private final SslContext toPeers;
    private final TlsFailures clientFailures = new TlsFailures("a client");
    private final TlsFailures peerFailures = new TlsFailures("a node");

    /** Oldest first. It belongs to the node's loop. */
    private final Set<Channel> handshaking = new LinkedHashSet<>();

    /** Fails with {@link StartFailure}. */
    public Tls(Identity identity) {
        expiresAt = identity.expiresAt();
        File certificate = identity.files().certificate().toFile();
        File key = identity.files().key().toFile();
        File authority = identity.files().authority().toFile();
        try {
            forClients = SslContextBuilder.forServer(certificate, key)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            fromPeers = SslContextBuilder.forServer(certificate, key)
                    .protocols("TLSv1.3")
                    .trustManager(authority)
                    .clientAuth(ClientAuth.REQUIRE)
                    .build();
            toPeers = SslContextBuilder.forClient()
                    .protocols("TLSv1.3")
                    .keyManager(certificate, key)
                    .trustManager(authority)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new StartFailure("cannot use the files of --security: " + e.getMessage());
        }
    }

    public Instant expiresAt() {
        return expiresAt;
    }

    /** Puts TLS after {@link #BEFORE} in a client's pipeline, whatever protocol it speaks. Any failure of it closes the channel. */
    public void acceptClient(Channel channel) {
        SslHandler handler = forClients.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(0); // Each protocol has its own deadline, which Netty's would cut short.
        channel.pipeline().addAfter(BEFORE, null, clientFailures).addAfter(BEFORE, null, handler);
    }

    /** Call it on the node's loop. Nothing reaches the later handlers unless it comes from a node. */
    public void acceptPeer(Channel channel) {
        SslHandler handler = fromPeers.newHandler(channel.alloc());
        channel.pipeline().addFirst(handler, peerFailures);
        handshaking.add(channel);
        handler.handshakeFuture().addListener(done -> handshaking.remove(channel));
        if (handshaking.size() > MOST_HANDSHAKES) {
            Channel oldest = handshaking.iterator().next();
            handshaking.remove(oldest);
            oldest.close();
        }
    }

    /** The handler for a connection to a node. What it writes is sent only once that node has proved its name. */
    public ChannelHandler dialling(Address peer, ChannelHandler handler) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler tls = toPeers.newHandler(channel.alloc(), peer.host(), peer.port());
                channel.pipeline().addLast(tls, peerFailures, handler);
            }
        };
    }
}
