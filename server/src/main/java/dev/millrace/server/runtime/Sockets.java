package dev.millrace.server.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Netty's event loops and channels: epoll where it is available, and NIO elsewhere. */
public final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();
    private static final int ACCEPT_BACKLOG = 4096;

    /** Reads grow well past Netty's usual 64 KiB, which saves system calls on bulk data. */
    private static final AdaptiveRecvByteBufAllocator READ_SIZES =
            new AdaptiveRecvByteBufAllocator(256, 2048, 512 << 10);

    /** Netty's default is a second, so records would wait unread while a whole second's results are written. */
    private static final long TASKS_BETWEEN_READS_MS = 1;

    private Sockets() {}

    public static EventLoopGroup newLoops(String name, int count) {
        return newLoops(name, count, handlers());
    }

    /** For clients' many small requests. See {@link SpacedPolling}. */
    public static EventLoopGroup newSpacedLoops(String name, int count) {
        return newLoops(name, count, thread -> new SpacedPolling(handlers().newHandler(thread)));
    }

    private static IoHandlerFactory handlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    private static EventLoopGroup newLoops(String name, int count, IoHandlerFactory polling) {
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), polling) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new SingleThreadIoEventLoop(
                        this,
                        executor,
                        handlers,
                        Integer.MAX_VALUE,
                        RejectedExecutionHandlers.reject(),
                        TASKS_BETWEEN_READS_MS);
            }
        };
    }

    /** Binds the address. Connections wait in the kernel until {@link #startAccepting}. */
    public static Channel listen(InetSocketAddress address, EventLoopGroup loops, Consumer<Channel> onAccepted) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                // Netty would accept one at each poll, so a newcomer behind a crowd would wait for many polls.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPT_BACKLOG))
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        onAccepted.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String reason = String.valueOf(bound.cause().getMessage());
            throw new StartFailure("cannot listen on " + NetUtil.toSocketAddressString(address) + ": "
                    + reason.substring(reason.lastIndexOf(':') + 1).strip());
        }
        return bound.channel();
    }

    public static void startAccepting(Channel listener) {
        listener.config().setAutoRead(true);
    }

    /**
     * Makes connections that give up once the far machine has been silent for {@code patienceMs}. With NIO that holds
     * only while connecting, since Java cannot set the kernel's limit on unacknowledged data.
     */
    public static Bootstrap dialer(EventLoop loop, int patienceMs) {
        Bootstrap dialer = new Bootstrap()
                .group(loop)
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, patienceMs);
        return EPOLL ? dialer.option(EpollChannelOption.TCP_USER_TIMEOUT, patienceMs) : dialer;
    }

    /** Once the far side has closed, epoll no longer knows the socket, and any request to read it fails. */
    public static boolean mayRead(Channel channel) {
        return !(channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
    }

    public static void setReading(Channel channel, boolean isReading) {
        if (channel.config().isAutoRead() != isReading && mayRead(channel)) {
            channel.config().setAutoRead(isReading);
        }
    }

    /** Call it before the channel's first read. */
    public static void limitReadsWhile(BooleanSupplier isLimited, int bytes, Channel channel) {
        channel.config().setRecvByteBufAllocator(() -> new LimitedReads(isLimited, bytes, READ_SIZES));
    }

    /** Keeps the kernel from taking much more than it can send at once. It does nothing with NIO. */
    public static void limitUnsent(Channel channel, int bytes) {
        if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
            socket.config().setTcpNotSentLowAt(bytes);
        }
    }

    /** Runs the task after the loop has polled its sockets, which it may not do for a second while tasks keep coming. */
    public static void afterPolling(EventLoop loop, Runnable task) {
        var unused = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
    }
}
